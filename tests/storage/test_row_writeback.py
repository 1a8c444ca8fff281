from gpsl.storage import sparse_files

WRITE_BYTES = 1000


def test_only_the_newest_writes_stay_dirty(tmp_path, monkeypatch):
    written_back = []

    def record_range(descriptor, offset, byte_count, flags):
        written_back.append((offset.value, byte_count.value))

    monkeypatch.setattr(sparse_files._libc, "sync_file_range", record_range)
    monkeypatch.setattr(sparse_files, "WRITEBACK_BYTES", 2 * WRITE_BYTES)
    files = sparse_files.DiskFiles(tmp_path, max_dirty_bytes=8 * WRITE_BYTES)
    for index in range(7):
        for address in (0, 4096):
            files.write_range(address, index * WRITE_BYTES, bytes(WRITE_BYTES))
    assert written_back == [(0, 2000), (0, 2000), (2000, 2000)]
    files.delete_file(4096, 7 * WRITE_BYTES)
    files.write_range(0, 10**6, bytes(9 * WRITE_BYTES))
    assert written_back[3:] == [(4000, 2000), (6000, 1000), (10**6, 9000)]
