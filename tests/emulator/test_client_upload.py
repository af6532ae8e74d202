from random import Random

import pytest
from crc32c import crc32c

from lighttime.emulator.client_protocol import Offer
from lighttime.emulator.client_upload import StagedSubmission
from lighttime.emulator.in_process import Simulation
from lighttime.ledger.schema import CLIENT_STREAM
from lighttime.plan.constants import NEVER, NORMAL
from lighttime.protocol.bp.header import Header, fragment_header, make_stream
from tests.support.scenarios import make_bidirectional_contacts, make_run_config

SIZE = 2500
FRAGMENT_SIZE = 1000


@pytest.mark.parametrize("chunk_size", [300, 1000, 2100])
@pytest.mark.parametrize("green_size", [0, 1, 1250, SIZE])
def test_checksums_of_a_chunked_upload_cover_only_the_red_part(green_size, chunk_size):
    payloads = (
        Simulation(make_run_config(make_bidirectional_contacts("a", "b", 0, 10))).nodes[0].payloads
    )
    payload = memoryview(Random(0).randbytes(SIZE))
    stream = make_stream(CLIENT_STREAM, 0, 1)
    header = Header(stream, 0, 1, 1, 1, 0, 1, NORMAL, 0, 0, NEVER, SIZE, 0, SIZE, green_size)
    offer = Offer(b"key", 1, 1, 1, 0, 1, NORMAL, 0, SIZE, green_size, b"")
    submission = StagedSubmission(payloads, offer, fragment_header(header, FRAGMENT_SIZE))
    for offset in range(0, SIZE, chunk_size):
        submission.append_chunk(payload[offset : offset + chunk_size])
    red_part = payload[: SIZE - green_size]
    expected = [
        crc32c(red_part[offset : offset + FRAGMENT_SIZE])
        for offset in range(0, SIZE, FRAGMENT_SIZE)
    ]
    assert [fragment.checksum for fragment in submission.adopt_fragments(0, 0)] == expected
