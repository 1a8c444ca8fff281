import pytest

from gpsl.consensus.interface import Entry
from gpsl.consensus.log_segments import CorruptLogError, LogWriter, get_segment_path, read_entries
from gpsl.storage.files import LocalFileSystem, StorageError
from gpsl.storage.records import encode_record

ENTRIES = [Entry(1, index, b"payload %d" % index, (bytes(32),)) for index in range(1, 13)]


@pytest.fixture
def writer(tmp_path):
    """A log of three segments, which start at indices 1, 5 and 9."""
    (tmp_path / "log").mkdir()
    writer = LogWriter(LocalFileSystem(tmp_path))
    writer.max_segment_entries = 4
    for start in range(0, len(ENTRIES), 2):
        writer.append(ENTRIES[start : start + 2], commit_index=start)
    return writer


def test_every_range_is_read_across_segments(tmp_path, writer):
    for first_index in range(1, 15):
        assert list(read_entries(tmp_path, first_index)) == ENTRIES[first_index - 1 :]
        for last_index in range(13):
            assert (
                list(read_entries(tmp_path, first_index, last_index)) == ENTRIES[first_index - 1 : last_index]
            )


@pytest.mark.parametrize("index", [1, 3, 5, 12])
def test_an_append_replaces_the_suffix(tmp_path, writer, index):
    entry = Entry(2, index, b"new")
    writer.append([entry], commit_index=0)
    assert list(read_entries(tmp_path)) == [*ENTRIES[: index - 1], entry]


def test_a_torn_tail_ends_an_open_range_and_fails_a_closed_one(tmp_path, writer):
    path = tmp_path / get_segment_path(9)
    path.write_bytes(path.read_bytes()[:-1])
    assert list(read_entries(tmp_path)) == ENTRIES[:11]
    with pytest.raises(CorruptLogError, match=r"record 12 in log/0+9\.log"):
        list(read_entries(tmp_path, 1, 12))


def test_a_corrupt_record_is_repaired_in_place(tmp_path, writer):
    path = tmp_path / get_segment_path(5)
    path.write_bytes(path.read_bytes().replace(b"payload 6", b"payload X"))
    assert list(read_entries(tmp_path)) == ENTRIES[:5]
    assert list(read_entries(tmp_path, 9)) == ENTRIES[8:]
    writer.repair(ENTRIES[5:], len(ENTRIES))
    assert list(read_entries(tmp_path, 1, 12)) == ENTRIES


def test_an_unknown_version_or_directory_is_a_named_error(tmp_path, writer):
    (tmp_path / get_segment_path(1)).write_bytes(encode_record(b"\x04"))
    with pytest.raises(StorageError, match="format version 4, expected 1 to 3"):
        list(read_entries(tmp_path))
    with pytest.raises(StorageError, match=r"cannot read the log in .*absent"):
        list(read_entries(tmp_path / "absent"))
