from dataclasses import replace
from itertools import accumulate, product
from random import Random

from msgspec import structs

from lighttime.ledger.schema import CLIENT_STREAM, REPORT_STREAM
from lighttime.plan.constants import DAY, EXPEDITED, MILLISECOND, NEVER
from lighttime.protocol.bp.block import SignalBundle
from lighttime.protocol.bp.encoder import (
    FIRST_CUSTODY_ID,
    FIRST_SIGNAL_SEQUENCE,
    BundleEncoder,
    measure_custody_growth,
)
from lighttime.protocol.bp.header import Header, make_stream
from lighttime.protocol.bp.report_subject import ReportSubject
from tests.support.scenarios import make_bidirectional_contacts, make_scenario

CBOR_WIDTH_BOUNDARIES = [1, 23, 24, 255, 256, 65_535, 65_536, 2**32 - 1, 2**32]
PLAN = make_scenario(make_bidirectional_contacts("rover", "earth", 0, 60)).plan


def draw_encoder(random):
    numbers = random.sample(CBOR_WIDTH_BOUNDARIES, 2)
    nodes = [structs.replace(node, number=numbers.pop()) for node in PLAN.nodes]
    return BundleEncoder(replace(PLAN, nodes=nodes), random.randrange(2))


def test_measured_report_size_equals_encoded_size():
    random = Random(0)
    for _ in range(2000):
        encoder = draw_encoder(random)
        count, source_service, service, *fragment = random.choices(CBOR_WIDTH_BOUNDARIES, k=5)
        subject = ReportSubject(
            stream=random.choice([0, 999, make_stream(CLIENT_STREAM, 1, 0)]),
            first=random.randrange(10**9),
            count=count,
            source=1,
            source_service=source_service,
            created=random.randrange(3650 * DAY),
            fragment=random.choice([(), tuple(fragment)]),
        )
        stream = make_stream(REPORT_STREAM, 0, 1)
        endpoints = (0, 0, 1, service, 0, 0)
        timing = (subject.created + DAY, 0, NEVER)
        header = Header(stream, *endpoints, EXPEDITED, *timing, 0, 0, 0, subject=subject)
        encoded = encoder.encode_bundle(header, 7, FIRST_CUSTODY_ID, 1, (), b"")
        assert encoder.measure_bundle(header, ()) == len(encoded)


def test_measured_bundle_size_equals_encoded_size():
    random = Random(0)
    for _ in range(2000):
        encoder = draw_encoder(random)
        *services, lifetime_ms, offset = random.choices([0, *CBOR_WIDTH_BOUNDARIES], k=5)
        length, green_length, metadata_size = random.choices(
            [0, 0, *CBOR_WIDTH_BOUNDARIES[:7]], k=3
        )
        endpoints = (0, services[0], 1, services[1], random.randrange(2), services[2])
        timing = (random.randrange(3650 * DAY), 0, lifetime_ms * MILLISECOND)
        lengths = (offset + length, offset, length, min(length, green_length))
        header = Header(
            0, *endpoints, random.randrange(3), *timing, *lengths, metadata=bytes(metadata_size)
        )
        gaps = tuple(range(0, random.choice([0, 20, 3000]), 10))
        encoded = encoder.encode_bundle(header, 7, FIRST_CUSTODY_ID, 1, gaps, bytes(length))
        assert encoder.measure_bundle(header, gaps) == len(encoded)


def test_size_at_the_next_hop_follows_from_the_node_numbers():
    for numbers in product(CBOR_WIDTH_BOUNDARIES, repeat=2):
        pairs = zip(PLAN.nodes, numbers, strict=True)
        plan = replace(PLAN, nodes=[structs.replace(node, number=value) for node, value in pairs])
        for total_length in (10, 20):
            header = Header(0, 0, 1, 1, 1, 0, 1, 0, 0, 0, DAY, total_length, 0, 10)
            old_size, new_size = (
                BundleEncoder(plan, node).measure_bundle(header, ()) for node in (0, 1)
            )
            assert new_size - old_size == measure_custody_growth(*numbers)


def test_measured_signal_size_equals_encoded_size():
    random = Random(0)

    def draw_ranges():
        steps = random.choices(CBOR_WIDTH_BOUNDARIES, k=2 * random.choice([0, 1, 2, 30]))
        return list(accumulate(steps))

    for _ in range(200):
        encoder = draw_encoder(random)
        scope = random.choices([0, *CBOR_WIDTH_BOUNDARIES], k=2)
        origin = (0, 1, random.randrange(DAY), FIRST_SIGNAL_SEQUENCE, random.randrange(1, 30))
        status = bytes(random.randrange(300))
        signal = SignalBundle(*origin, draw_ranges(), draw_ranges(), *scope, status)
        assert encoder.measure_signal(signal) == len(encoder.encode_signal(signal))
