# Relays used the previous hop's encoded size

- **Found by:** an independent test of 8896c97, connectors part. Cases:
  `connectors-pcap-relayed-bundles-truncated`.
- **Symptom:** Captured blocks ended inside a bundle, and their airtime was wrong by up to 8 bytes per bundle.
- **Cause:** The custody block names the transmitter, so the size depends on the width of its node number.
  `Custodian.get_entry_holding` kept the received size.
- **Fix:** Each node measures the bundle with its own encoder.
- **Cost:** One cached measurement per received header. Digests change where node numbers differ in width.
- **Test:** `test_relay_with_another_number_width_sends_whole_bundles` in `tests/client/test_capture.py`.
