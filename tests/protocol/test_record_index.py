from random import Random
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec import msgpack

from lighttime.emulator.payload_index import PayloadIndex
from lighttime.ledger.schema import CLIENT_STREAM, FLOW_STREAM, REPORT_STREAM
from lighttime.migrations.commits import migrate_commits
from lighttime.plan.constants import ALL_LINK_TYPES, NEVER
from lighttime.plan.model import Endpoint
from lighttime.protocol.bp.header import (
    PACKED_FIELDS,
    Header,
    list_header_fields,
    make_stream,
    pack_header,
    unpack_header,
)
from lighttime.protocol.bp.report_subject import ReportSubject
from lighttime.protocol.custody.backlog_table import BacklogTable
from lighttime.protocol.custody.record_index import RecordIndex
from lighttime.protocol.custody.records import WORD_SIZE, Location, RecordWriter
from lighttime.protocol.custody.recovery import DurableState
from lighttime.protocol.link_policy import LinkPolicy
from tests.support.scenarios import make_bidirectional_contacts, make_run_config

WIDTH_BOUNDARIES = [0, 255, 256, 65_535, 65_536, 2**32 - 1, 2**32, NEVER]
INTEGER_FIELDS = list(PACKED_FIELDS.names)
STREAM = make_stream(CLIENT_STREAM, 0, 2)


def take_commit(writer, values=None):
    return writer.take_commit(writer.get_size(), values or {}, 0, 0)


def write_holds(headers):
    writer = RecordWriter()
    for first, header in enumerate(headers):
        writer.write_hold(header, first, 1, 0, ())
    return writer


def index_headers(headers):
    return RecordIndex(take_commit(write_holds(headers)))


class RandomHistory:
    """Flows, client bundles and runs of reports enter and leave custody.

    Each commit is in `commits` in both format versions. The other attributes are the final state.
    """

    def __init__(self, random):
        self.commits = []
        self.bundles, self.positions, self.values, self.delivered = {}, {}, {}, set()
        for _ in range(600):
            self._add_commit(random)

    def _add_commit(self, random):
        writer = RecordWriter()
        kind = random.choice([FLOW_STREAM, CLIENT_STREAM, REPORT_STREAM])
        stream, offset = make_stream(kind, 0, random.randrange(2)), random.choice([0, 70_000])
        first = random.randrange(120, 140)
        count = 1 if kind == CLIENT_STREAM else random.randint(1, 4)
        fields = [stream, 0, 1, 2, 2**64 - 1, 0, 1, 0, first if kind == CLIENT_STREAM else 0, 0]
        subject = ReportSubject(1, 2, 3, 4, 5, 6, (7, 8)) if kind == REPORT_STREAM else None
        fields += [
            NEVER,
            80_000,
            offset,
            100,
            0,
            9,
            subject,
            bytes(first * (kind == CLIENT_STREAM)),
        ]
        keys = [(stream, offset, sequence) for sequence in range(first, first + count)]
        number = random.choice(WIDTH_BOUNDARIES)
        if set(keys) <= set(self.bundles) and random.random() < 0.7:
            self.bundles = {key: value for key, value in self.bundles.items() if key not in keys}
            writer.write_drop(Header(*fields), first, count)
            version_1 = [[2, msgpack.encode(fields), first, count]]
        else:
            depth, gaps = random.randrange(2), tuple(range(random.choice([0, 0, 2, 20])))
            self.bundles |= dict.fromkeys(keys, (fields, depth, gaps))
            writer.write_hold(Header(*fields), first, count, depth, gaps)
            version_1 = [[1, msgpack.encode(fields), first, count, depth, gaps]]
        if kind != REPORT_STREAM and first % 3:
            self.positions |= {key: number + 100 * index for index, key in enumerate(keys)}
            version_1.append([5, stream, offset, first, count, 100, number, number, 400])
            writer.write_location(Location(*version_1[-1][1:]))
        self.delivered |= {(-stream, key[2]) for key in keys}
        writer.write_delivery(-stream, first, count)
        name = "k" * random.choice([1, 40, 300]) + str(first)
        numbers = self.values[name] = random.choice([(), (2**64 - 1, -1, -number)])
        version_1 += [[3, -stream, first, count], [4, name, numbers], [6, number, count, first]]
        self.clock = (max(number, first), count)
        commit = writer.take_commit(writer.get_size(), {name: numbers}, *self.clock)
        self.commits.append({1: msgpack.encode(version_1), 2: commit})

    def check_bundles(self, state, flow_count):
        """Compare the bundles of `state`, which has those of the first `flow_count` flows."""
        bundles, positions = {}, {}
        for hold in state.list_all_holds():
            for sequence in range(hold.first, hold.first + hold.count):
                key = (hold.header.stream, hold.header.offset, sequence)
                bundles[key] = (list_header_fields(hold.header), hold.depth, hold.gaps)
                for location in state.locations.find_locations(hold.header, sequence, 1):
                    positions[key] = location.position
        keys = {key for key in self.bundles if not flow_count <= key[0] < 2}
        assert bundles == {key: self.bundles[key] for key in keys}
        assert positions == {key: self.positions[key] for key in keys & set(self.positions)}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("version_1_count", [0, 300, 600])
def test_commits_of_both_format_versions_give_the_recorded_state(seed, version_1_count):
    history = RandomHistory(Random(seed))
    commits = [commit[1] for commit in history.commits[:version_1_count]]
    commits += [commit[2] for commit in history.commits[version_1_count:]]
    state = DurableState(migrate_commits(commits))
    history.check_bundles(state, flow_count=2)
    assert state.values == {name: numbers for name, numbers in history.values.items() if numbers}
    assert (state.time, state.max_lag) == history.clock
    assert history.delivered == {
        (stream, sequence)
        for stream, bounds in state.delivered.items()
        for first, end in zip(bounds[::2], bounds[1::2], strict=True)
        for sequence in range(first, end)
    }

    writer = RecordWriter()
    state.index.write_snapshot(np.arange(len(state.index.sequences)), writer)
    history.check_bundles(DurableState([take_commit(writer)]), flow_count=0)


def test_truncated_record_is_refused():
    commit = take_commit(RecordWriter(), {"name": (NEVER,)})
    for size in range(WORD_SIZE, len(commit), WORD_SIZE):
        with pytest.raises(ValueError, match="size is invalid"):
            RecordIndex(commit[:size])


def test_columns_and_unpacked_headers_equal_the_packed_fields():
    random = Random(0)
    limits = [min(NEVER, np.iinfo(PACKED_FIELDS[name]).max) for name in INTEGER_FIELDS[1:]]
    headers = [
        Header(STREAM, *map(random.randrange, limits), metadata=bytes(size))
        for size in range(1, 256)
    ]
    index = index_headers(headers)
    for name, column in index.read_headers(INTEGER_FIELDS).items():
        assert column.tolist() == [getattr(header, name) for header in headers]
    assert (np.diff(index.read_header_sizes()) == 1).all()
    for header in headers:
        assert list_header_fields(unpack_header(pack_header(header))) == list_header_fields(header)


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
    writer = write_holds(headers)
    for first, header in enumerate(headers):
        writer.write_location(Location(header.stream, 0, first, 1, 100, 500, 500, 200))
    state = DurableState([take_commit(writer)])
    rows = np.arange(1)
    extents = []
    index = PayloadIndex(
        SimpleNamespace(retain_extent=lambda *extent: extents.append(extent)), writer
    )
    backlog = BacklogTable(
        DurableState([]), make_run_config(make_bidirectional_contacts("a", "b", 0, 1)).plan, 0, 0
    )
    backlog.index, backlog.rows, backlog.other_holds = state.index, rows, state.list_holds()
    index.recover_locations(state.locations, backlog)
    if is_spooled:
        index.retain_extent(500, 200)
        index.pin_extent(500)
        index.unpin_extent(500, 200)
    else:
        index.remove_locations(flow_header, 1, 1)
    assert (extents, index.retired_extents) == ([(500, 200)], [])
    index.restore_location(*state.index.decode_locations(rows))
    index.remove_locations(client_header, 0, 1)
    assert index.retired_extents == [(500, 200)]
