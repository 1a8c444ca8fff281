"""The files of a simulated replica's row store, and their faults."""

import errno


class SimulatedFiles:
    """Implements `gpsl.storage.sparse_files.SparseDisk`."""

    def __init__(self):
        self.files = {}
        self.free_bytes = 2**50
        self.is_failing = self.fails_deletions = False

    def count_used_bytes(self):
        return sum(len(file) - file.count(0) for file in self.files.values())

    def measure_free_bytes(self):
        return self.free_bytes

    def write_range(self, address, offset, data):
        self._check_failure()
        file = self.files.setdefault(address, bytearray())
        file += bytes(max(0, offset - len(file)))
        file[offset : offset + len(data)] = data

    def read_range(self, address, offset, byte_count):
        self._check_failure()
        return bytes(self.files.get(address, b"")[offset : offset + byte_count])

    def delete_range(self, address, offset, byte_count):
        self._check_deletion()
        if file := self.files.get(address):
            file[offset : offset + byte_count] = bytes(len(file[offset : offset + byte_count]))

    def delete_file(self, address, byte_count):
        self._check_deletion()
        self.files.pop(address, None)

    def _check_deletion(self):
        if self.fails_deletions:
            raise OSError(errno.EIO, "Input/output error")

    def _check_failure(self):
        if self.is_failing:
            raise OSError(errno.EIO, "Input/output error")
