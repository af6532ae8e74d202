"""A history that is read with a summary equals the one that a search of the whole log gives."""

import random
import struct
import tarfile
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest
from xxhash import xxh3_64_digest

from lighttime.store import log_format, replica
from lighttime.store.errors import CorruptStoreError, StoreError
from lighttime.store.history import History
from lighttime.store.layout import LOG_NAMES, SUMMARY_NAME
from lighttime.store.log_format import SECTOR_SIZE, Frame, Incarnation, Member
from lighttime.store.log_summary import SUMMARY_INTERVAL, read_log_history
from lighttime.store.replica import Replica, create_replica

FILE_NAMES = (*LOG_NAMES, SUMMARY_NAME)
FIRST_HISTORY = History([Incarnation(0, 1, 7, 1)], 1, 1, 0, [Member("a"), Member("b")])
TESTS_DIRECTORY = Path(__file__).parents[1]


@pytest.fixture(autouse=True)
def small_unsynced_files(monkeypatch):
    monkeypatch.setattr(replica, "RESERVE_SIZE", 0)
    monkeypatch.setattr(replica, "sync_file", lambda _: None)


def decode_all_frames(data):
    """The reference, as in release 0.6.0: try every occurrence of the salt."""
    header = log_format.parse_segment_header(data[:SECTOR_SIZE])
    frames, size, offset = [], SECTOR_SIZE, SECTOR_SIZE
    while (offset := data.find(header.salt, offset)) >= 0:
        start = offset + 24
        if not offset % SECTOR_SIZE and start <= len(data):
            body_size, checksum = struct.unpack_from("<Q8s", data, offset + 8)
            end = start + body_size
            if end <= len(data) and xxh3_64_digest(data[start:end]) == checksum:
                frames.append(msgspec.msgpack.decode(data[start:end], type=Frame))
                if offset != size or frames[-1].sequence != header.first_sequence + len(frames) - 1:
                    raise CorruptStoreError("a valid frame follows an invalid one")
                size = offset = end + -end % SECTOR_SIZE
                continue
        offset += 1
    return frames


def decode_history(files):
    logs = [files[name] for name in LOG_NAMES]
    if min(map(len, logs)) < SECTOR_SIZE:
        raise CorruptStoreError("a log has no header")
    first_sequences = [log_format.parse_segment_header(log).first_sequence for log in logs]
    index = first_sequences.index(max(first_sequences))
    if not (frames := decode_all_frames(logs[index])):
        frames = decode_all_frames(logs[1 - index])
        if not frames or frames[-1].sequence + 1 < first_sequences[index]:
            raise CorruptStoreError("the snapshot is invalid")
    incarnations, members = [], []
    for frame in frames:
        incarnations, members = frame.incarnations or incarnations, frame.members or members
    return History(incarnations, frame.term, frame.sequence, frame.confirmed_sequence, members)


def capture_outcome(read_history, source):
    try:
        return read_history(source)
    except StoreError as error:
        return type(error)


def read_files(directory):
    paths = (directory / name for name in FILE_NAMES)
    return {path.name: path.read_bytes() if path.exists() else b"" for path in paths}


def create_frame(generator, history):
    sequence = history.sequence + 1
    records = [generator.randbytes(generator.choice([10, 10, 400, 1500]))]
    frame = Frame(sequence, history.term, generator.random() < 0.01, records, memoryview(b"rows"))
    frame.confirmed_sequence = max(history.confirmed_sequence, sequence - generator.randint(1, 4))
    if generator.random() < 0.02:
        frame.term += 1
        incarnation = Incarnation(history.get_epoch(0), frame.term, sequence, sequence)
        frame.incarnations = [*history.incarnations, incarnation]
    if generator.random() < 0.02:
        frame.members = [Member("a"), Member(generator.choice(["b", "host-c"]), sequence)]
    return frame


def record_versions(generator, directory, open_count):
    """Append frames singly and in batches, and return the files' content at random times."""
    versions = [read_files(directory)]
    for _ in range(open_count):
        with closing(Replica(directory)) as writer:
            for _ in range(generator.randrange(80)):
                frames = [create_frame(generator, writer.get_history())]
                if generator.random() < 0.2:
                    history = msgspec.structs.replace(
                        writer.get_history(), term=frames[0].term, sequence=frames[0].sequence
                    )
                    frames.append(create_frame(generator, history))
                writer.append_frames(frames)
                if generator.random() < 0.2:
                    versions.append(read_files(directory))
    return versions


def damage_file(generator, data, other):
    """`other` is the file's content at another time."""
    offset = generator.randrange(len(data.rstrip(b"\0")) + 1)
    sector = offset - offset % SECTOR_SIZE
    match generator.randrange(7):
        case 0:  # a restore
            return other
        case 1:  # a torn write, or a partial restore
            starts = range(0, len(data), SECTOR_SIZE)
            return b"".join(generator.choice([data, other])[i : i + SECTOR_SIZE] for i in starts)
        case 2:
            return data[:offset] + generator.randbytes(1) + data[offset + 1 :]
        case 3:
            return data[:sector] + bytes(SECTOR_SIZE) + data[sector + SECTOR_SIZE :]
        case 4:
            return data[:offset]
        case 5:  # a torn tail
            return data[:sector].ljust(len(data), b"\0")
    target = generator.randrange(len(data) + 1) // SECTOR_SIZE * SECTOR_SIZE  # a misdirected write
    return data[:target] + data[sector : sector + SECTOR_SIZE] + data[target + SECTOR_SIZE :]


def compare_damaged_versions(generator, directory, versions, trial_count):
    outcomes = []
    for _ in range(trial_count):
        files = dict(generator.choice(versions))
        for name in generator.choices(FILE_NAMES, k=generator.choice([0, 1, 1, 2])):
            files[name] = damage_file(generator, files[name], generator.choice(versions)[name])
        for name, data in files.items():
            (directory / name).write_bytes(data)
        outcomes.append(capture_outcome(read_log_history, directory))
        assert outcomes[-1] == capture_outcome(decode_history, files)
    return outcomes


@pytest.mark.parametrize("seed", range(4))
def test_history_equals_that_of_a_full_decode(tmp_path, seed):
    generator = random.Random(seed)
    create_replica(tmp_path, FIRST_HISTORY).close()
    versions = record_versions(generator, tmp_path / "current", 8)
    assert len({files[SUMMARY_NAME] for files in versions}) > 3
    outcomes = compare_damaged_versions(generator, tmp_path / "current", versions, 300)
    assert 20 < outcomes.count(CorruptStoreError) < 200


@pytest.mark.parametrize(
    "archive",
    [
        "client/data/version-1-runs.tar.xz",
        "client/data/version-2-runs.tar.xz",
        "cluster/data/interrupted-mirrored-runs.tar.xz",
    ],
)
def test_history_of_an_earlier_release_equals_that_of_a_full_decode(tmp_path, archive):
    generator = random.Random(1)
    with tarfile.open(TESTS_DIRECTORY / archive) as file:
        file.extractall(tmp_path, [item for item in file if "/current" in item.name], filter="data")
    directories = sorted(tmp_path.rglob("current"))
    assert directories
    for directory in directories:
        assert read_log_history(directory) == decode_history(read_files(directory))
    for directory in generator.sample(directories, 2):
        compare_damaged_versions(generator, directory, record_versions(generator, directory, 3), 40)


def test_decoded_frame_count_is_independent_of_the_log_size(tmp_path, monkeypatch):
    generator = random.Random(1)
    decode_body = Mock(wraps=log_format._decode_body)
    with closing(create_replica(tmp_path, FIRST_HISTORY)) as writer:
        for _ in range(10 * SUMMARY_INTERVAL):
            writer.append_frame(create_frame(generator, writer.get_history()))
            decode_body.reset_mock()
            with monkeypatch.context() as patches:
                patches.setattr(log_format, "_decode_body", decode_body)
                assert read_log_history(writer.files_directory) == writer.get_history()
            assert decode_body.call_count < SUMMARY_INTERVAL


def test_unwritable_summary_fails_no_commit(tmp_path):
    generator = random.Random(1)
    with closing(create_replica(tmp_path, FIRST_HISTORY)) as writer:
        (writer.files_directory / SUMMARY_NAME).mkdir()
        for _ in range(2 * SUMMARY_INTERVAL):
            writer.append_frame(create_frame(generator, writer.get_history()))
        assert read_log_history(writer.files_directory) == writer.get_history()
