# TLS between hosts

Payloads crossed hosts authenticated but not encrypted, after a handshake of our own.

| Option | Verdict |
|---|---|
| TLS with a pre-shared key | The natural fit, but `ssl` has it only from Python 3.13 |
| Anonymous TLS, then an HMAC over the channel binding | A handshake of our own again, and `ssl` has no exporter for TLS 1.3 |
| A certificate authority | More files to distribute |
| One Ed25519 certificate derived from the cluster key | Chosen. Ed25519 signatures are deterministic, so all hosts derive the same bytes. |

`SSLSocket` would have been shorter than memory buffers, but one thread sends while another receives,
which OpenSSL does not allow on one session. With buffers, a lock covers only the cipher and never a
wait. TLS reads ahead, so `select` on the descriptor no longer shows whether a message is waiting.

## Cost

`benchmarks/host_connection.py`, over loopback on a loaded machine, three alternating runs each:

| | Before (GMAC only) | TLS 1.3 |
|---|---|---|
| Handshake | 0.25 to 0.33 ms | 9.2 to 10.8 ms |
| Round trip of 100 B | 31 to 112 µs | 55 to 65 µs |
| One stream | 1,518 to 1,816 MB/s | 431 to 490 MB/s |
| CPU per GB, sender | 0.28 to 0.36 s | 1.27 to 1.37 s |
| CPU per GB, receiver | 0.31 to 0.33 s | 1.11 to 1.12 s |

A stream between the test VMs carries 190 MB/s, at which TLS takes about a quarter of a core at each
end. Kernel TLS would avoid the copies, but `ssl` exposes it only from Python 3.12.
