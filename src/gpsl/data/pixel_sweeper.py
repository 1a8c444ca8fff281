"""A child of the client that deletes entries of the pixel store, whether or not a run is in progress.

Rules:
- An entry is deleted if its labels file no longer lists the image, or if that file is gone or has changed.
- A missing labels file may be an outage, so its section is deleted only `MAX_OUTAGE_S` after its last use.
- Above the budget or within the disk's reserve, the least recently used sections lose entries.
- In a nearly full store, a section that the client has stopped using makes room for the others.
"""

import contextlib
import logging
import os
import shutil
import socket
import time
from pathlib import Path

import msgspec

from gpsl.data.file_writes import MIN_OPEN_FILE_AGE_S, FileVersion, get_write_monitor, read_version
from gpsl.data.labels import read_labels
from gpsl.data.pixel_cache import read_file_key
from gpsl.data.pixel_store import (
    SECTION_PREFIX,
    SOURCE_FILE_NAME,
    LabelsSource,
    PixelStore,
    read_entry_header,
)
from gpsl.errors import ConfigurationError

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 5.0
MIN_SWEEP_INTERVAL_S, SWEEP_INTERVAL_FACTOR = 60.0, 20
"""Unless a labels file changes, the pause between two sweeps is at least this multiple of their duration."""
MAX_OUTAGE_S = 86400.0
MIN_UNUSED_S = 3600.0
NEARLY_FULL_FRACTION = 0.9


def serve_sweeper(config: PixelStore, parent_socket: socket.socket) -> None:
    for name in ("gpsl.data.labels", "gpsl.data.csv_table"):  # The client logs the warnings of a labels file.
        logging.getLogger(name).disabled = True
    next_sweep_at, swept_versions = 0.0, dict[Path, FileVersion | None]()
    while True:
        try:
            versions = {path: _read_settled_version(source) for path, source in _read_sources(config).items()}
            if (started_at := time.monotonic()) >= next_sweep_at or versions != swept_versions:
                sweep_store(config)
                swept_versions, duration_s = versions, time.monotonic() - started_at
                next_sweep_at = time.monotonic() + max(
                    MIN_SWEEP_INTERVAL_S, SWEEP_INTERVAL_FACTOR * duration_s
                )
        except OSError as error:
            logger.warning("cannot delete the withdrawn images from --pixel-cache-dir: %s", error)
            time.sleep(MIN_SWEEP_INTERVAL_S)
        time.sleep(POLL_INTERVAL_S)


def sweep_store(store: PixelStore) -> None:
    counted_bytes, sections = store.add_used_bytes(0) or 0, []
    for directory, source in _read_sources(store).items():
        used_at = (directory / SOURCE_FILE_NAME if source else directory).stat().st_mtime
        is_missing = source is None or not os.path.exists(source.labels_path)
        if is_missing and time.time() > used_at + (MAX_OUTAGE_S if source else MIN_SWEEP_INTERVAL_S):
            shutil.rmtree(directory)
        else:
            sections.append((used_at, _sweep_section(directory, None if is_missing else source)))
    used_bytes = sum(sum(sizes.values()) for _, sizes in sections)
    max_bytes = min(store.max_bytes, used_bytes + store.count_spare_disk_bytes())
    for used_at, sizes in sorted(sections, key=lambda section: section[0]):
        is_unused = used_at + MIN_UNUSED_S < max(section[0] for section in sections)
        while sizes and used_bytes > max_bytes * (NEARLY_FULL_FRACTION if is_unused else 1):
            path, byte_count = sizes.popitem()
            Path(path).unlink(missing_ok=True)
            used_bytes -= byte_count
    store.add_used_bytes(used_bytes - counted_bytes)


def _sweep_section(directory: Path, source: LabelsSource | None) -> dict[str, int]:
    """Return the size of each entry that is left, by its path. Without a `source`, all are."""
    entries, sizes = [entry for entry in os.scandir(directory) if entry.name != SOURCE_FILE_NAME], {}
    listed_ids = _list_images(source) if source else None
    for entry in entries:
        with contextlib.suppress(FileNotFoundError):
            if source:
                key, sample_id = read_entry_header(entry.path)
                is_listed = entry.name.isalnum() and (listed_ids is None or sample_id in listed_ids)
                if not is_listed or key != read_file_key(
                    Path(os.fsdecode(source.image_directory), sample_id)
                ):
                    os.unlink(entry.path)
                    continue
            sizes[entry.path] = entry.stat().st_size
    return sizes


def _list_images(source: LabelsSource) -> set[str] | None:
    """Return None while the labels file is unfinished or invalid."""
    if _read_settled_version(source) is None:
        return None
    labels_path, directory = (
        Path(os.fsdecode(path)) for path in (source.labels_path, source.image_directory)
    )
    try:
        table = read_labels(
            labels_path, directory, source.class_names, source.path_column, 0, source.other_findings
        )
    except ConfigurationError:
        return None
    return set(table.paths)


def _read_settled_version(source: LabelsSource | None) -> FileVersion | None:
    """Return None while the labels file is missing, or may be an unfinished export."""
    if source is None:
        return None
    path = Path(os.fsdecode(source.labels_path))
    return read_version(path) if get_write_monitor(path).measure_age_s() >= MIN_OPEN_FILE_AGE_S else None


def _read_sources(store: PixelStore) -> dict[Path, LabelsSource | None]:
    sources: dict[Path, LabelsSource | None] = dict.fromkeys(Path(store.directory).glob(f"{SECTION_PREFIX}*"))
    for directory in sources:
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
            sources[directory] = msgspec.json.decode(
                (directory / SOURCE_FILE_NAME).read_bytes(), type=LabelsSource
            )
    return sources
