from random import Random
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec import msgpack

from lighttime.emulator.payload_index import PayloadIndex
from lighttime.ledger.schema import CLIENT_STREAM, FLOW_STREAM, REPORT_STREAM
from lighttime.plan.constants import ALL_LINK_TYPES, NEVER
from lighttime.plan.model import Endpoint
from lighttime.protocol.bp.header import (
    Header,
    ReportSubject,
    make_stream,
    pack_header,
    unpack_header,
)
from lighttime.protocol.custody.backlog_table import BacklogTable
from lighttime.protocol.custody.record_index import RecordIndex
from lighttime.protocol.custody.records import Clock, Delivered, Drop, Hold, Location, Value
from lighttime.protocol.custody.recovery import DurableState
from lighttime.protocol.link_policy import LinkPolicy
from tests.support.scenarios import both_ways, make_run_config

WIDTH_BOUNDARIES = [0, 127, 128, 255, 256, 65_535, 65_536, 2**32 - 1, 2**32, NEVER]
INTEGER_FIELDS = list(Header.__struct_fields__[: Header.__struct_fields__.index("subject")])
STREAM = make_stream(CLIENT_STREAM, 0, 2)


def index_headers(headers):
    holds = [Hold(pack_header(header), first, 1, 0, ()) for first, header in enumerate(headers)]
    return RecordIndex([msgpack.encode(holds)])


def generate_records(random):
    """Yield records in which flows, client bundles and runs of reports enter and leave custody."""
    held = set()
    for _ in range(600):
        kind = random.choice([FLOW_STREAM, CLIENT_STREAM, REPORT_STREAM])
        stream, offset = make_stream(kind, 0, random.randrange(2)), random.choice([0, 70_000])
        first = random.randrange(120, 140)
        count = 1 if kind == CLIENT_STREAM else random.randint(1, 4)
        header = Header(
            *(stream, 0, 1, 2, 1, 0, 1, 0, first if kind == CLIENT_STREAM else 0, 0, NEVER),
            *(80_000, offset, 100),
            subject=ReportSubject(1, 2, 3, 4, 5, 6, (7, 8)) if kind == REPORT_STREAM else None,
            metadata=bytes(2 * first if kind == CLIENT_STREAM else 0),
        )
        bundles = {(stream, offset, sequence) for sequence in range(first, first + count)}
        number = random.choice(WIDTH_BOUNDARIES)
        if bundles <= held and random.random() < 0.7:
            held -= bundles
            yield Drop(pack_header(header), first, count)
        else:
            held |= bundles
            gaps = tuple(range(random.choice([0, 0, 2, 20])))
            yield Hold(pack_header(header), first, count, random.randrange(2), gaps)
        if kind != REPORT_STREAM and first % 3:
            yield Location(stream, offset, first, count, 100, number, number, 400)
        yield Value(
            "k" * random.choice([1, 40, 300]) + str(first),
            random.choice([(), (2**64 - 1, -1, -number)]),
        )
        yield random.choice([Delivered(-stream, first, count), Clock(number, first)])


def restore_state(commits):
    state = DurableState(commits)
    state.restore_rows(np.arange(len(state.index.sequences)))
    return state


def describe_state(state):
    holds = state.list_holds()
    locations = [
        state.locations.find_locations(unpack_header(hold.packed_header), hold.first, hold.count)
        for hold in holds
    ]
    return holds, locations, state.values, state.delivered, state.time, state.max_lag


@pytest.mark.parametrize("seed", range(5))
def test_indexed_records_and_their_snapshot_give_the_state_of_decoded_records(seed):
    records = list(generate_records(Random(seed)))
    commits = [msgpack.encode(records[start : start + 17]) for start in range(0, 3000, 17)]
    expected = DurableState([])
    expected.apply_records(records)
    expected.values = {name: numbers for name, numbers in expected.values.items() if numbers}
    assert describe_state(restore_state(commits)) == describe_state(expected)

    index = RecordIndex(commits)
    snapshot = [index.build_snapshot(np.arange(len(index.sequences)))]
    commits = [msgpack.encode(items) for items in [*snapshot, *index.decode_other_records()]]
    assert describe_state(restore_state(commits)) == describe_state(expected)


def test_records_of_several_chunks_split_a_run_of_reports():
    header = pack_header(Header(make_stream(REPORT_STREAM, 0, 1), *[0] * 13))
    drops = [Drop(header, first, 2) for first in range(1, 30_000, 3)]
    index = RecordIndex([msgpack.encode([Hold(header, 0, 30_000, 0, ()), *drops])])
    assert index.sequences.tolist() == list(range(0, 30_000, 3))


def test_truncated_commit_is_refused():
    commit = msgpack.encode([Hold(b"header", 70_000, 1, 0, (1, 2)), Value("name", (NEVER,))])
    for size in range(1, len(commit)):
        with pytest.raises(ValueError, match="not a MessagePack array"):
            RecordIndex([commit[:size]])


def test_columns_equal_the_packed_fields():
    random = Random(0)
    headers = [
        Header(STREAM, *random.choices(WIDTH_BOUNDARIES, k=15), metadata=bytes(size))
        for size in range(256)
    ]
    index = index_headers(headers)
    columns = index.read_headers([*INTEGER_FIELDS, "subject", "end"])
    for name in INTEGER_FIELDS:
        assert columns[name].tolist() == [getattr(header, name) for header in headers]
    assert (np.diff(columns["end"] - columns["subject"]) == 1).all()


def test_link_masks_of_columns_equal_those_of_headers():
    policies = [
        SimpleNamespace(
            node=node, source=Endpoint(0, 1), destination=Endpoint(2, 3), link_mask=mask
        )
        for node, mask in [(0, 0b011), (0, 0b110), (1, 0)]
    ]
    policy = LinkPolicy(SimpleNamespace(policies=policies), 0)
    headers = [Header(STREAM, 0, 1, 2, service, *[0] * 9) for service in (3, 4)]
    expected = [0b010, ALL_LINK_TYPES]
    assert [policy.get_link_mask(header) for header in headers] == expected
    columns = index_headers(headers).read_headers(INTEGER_FIELDS)
    assert policy.compute_link_masks(columns).tolist() == expected


@pytest.mark.parametrize("is_spooled", [False, True])
def test_extent_of_an_unexpanded_bundle_is_claimed_once_and_outlasts_other_references(is_spooled):
    client_header, flow_header = (Header(stream, *[0] * 12, 100) for stream in (STREAM, 0))
    headers = [client_header] if is_spooled else [client_header, flow_header]
    records = [Hold(pack_header(header), 0, 1, 0, ()) for header in headers]
    records += [Location(header.stream, 0, 0, 1, 100, 500, 500, 200) for header in headers]
    state = DurableState([msgpack.encode(records)])
    rows = np.arange(1)
    claims = []
    index = PayloadIndex(SimpleNamespace(claim_extent=lambda *extent: claims.append(extent)))
    backlog = BacklogTable(DurableState([]), make_run_config(both_ways("a", "b", 0, 1)).plan, 0, 0)
    backlog.index, backlog.rows, backlog.other_holds = state.index, rows, state.list_holds()
    index.recover_locations(state.locations, backlog)
    if is_spooled:
        index.claim_extent(500, 200)
        index.pin_extent(500)
        index.unpin_extent(500, 200)
    else:
        index.remove_locations(flow_header, 0, 1)
    assert (claims, index.retired_extents) == ([(500, 200)], [])
    index.restore_location(*state.index.decode_locations(rows))
    index.remove_locations(client_header, 0, 1)
    assert index.retired_extents == [(500, 200)]
