"""Stores the commit index of a replica that commits alone, before the application learns of it.

No peer can restore that replica's last records. The index tells a corrupt committed record, with which the
replica must not start, from a torn write, which it discards.
"""

from functools import partial

from gpsl.consensus.disk_queue import DiskQueue
from gpsl.consensus.metadata import CommitMarker, overwrite_metadata, store_metadata
from gpsl.storage.files import FileSystem


class CommitRecorder:
    def __init__(self, replica_id: int, durable_index: int, file_system: FileSystem, disk: DiskQueue) -> None:
        self.durable_index = durable_index
        self._replica_id = replica_id
        self._file_system = file_system
        self._disk = disk
        self._is_write_pending = self._is_name_durable = False

    def record_index(self, stable_index: int) -> None:
        """Start a write, unless one is pending or `durable_index` has reached `stable_index`."""
        if self._is_write_pending or stable_index <= self.durable_index:
            return

        def finish_write(_: None) -> None:
            self.durable_index, self._is_write_pending, self._is_name_durable = stable_index, False, True

        write_marker = overwrite_metadata if self._is_name_durable else store_metadata
        marker = CommitMarker(self._replica_id, stable_index)
        self._is_write_pending = True
        self._disk.submit(marker.file_name, partial(write_marker, self._file_system, marker), finish_write)
