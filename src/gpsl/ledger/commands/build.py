"""The software and hardware that a run is trained with, and their comparison."""

import hashlib

import msgspec

from gpsl.ledger.commands.base import RequestedCommand


class Build(msgspec.Struct, frozen=True):
    """What must be equal on two replicas for their weights to be bit-identical."""

    release: str
    torch_version: str
    cpu_class: str
    has_native_kernel: bool
    device: str
    libraries: dict[str, str] = {}
    """The versions of NumPy and of the packages that build on PyTorch."""
    task_digest: str = ""
    """Of the Task's source files. Empty before format 5, and until the trainer has loaded the Task."""
    former_task_digest: str | None = None
    """The `code_digest` that format 5, which covered fewer files, has for this code. None before format 6."""
    data_digests: dict[str, str] = {}
    """Of the data files that define the Task, by name. Empty before format 7."""

    @property
    def code_digest(self) -> str:
        """`task_digest` without the CPU's bfloat16 instructions, which may follow it."""
        return "" if self.task_digest.startswith("with ") else self.task_digest.partition(" ")[0]

    def has_same_code(self, recorded: "Build") -> bool:
        """Return whether this build has the Task code of the `recorded` one, in any stored format."""
        is_former_match = (
            recorded.former_task_digest is None and recorded.code_digest == self.former_task_digest
        )
        has_same_source = is_former_match or recorded.code_digest in ("", self.code_digest)
        return has_same_source and self._has_same_data(recorded)

    def _has_same_data(self, other: "Build") -> bool:
        """A file that only one build names may be a cache, which the other has written."""
        return all(
            other.data_digests.get(name, digest) == digest for name, digest in self.data_digests.items()
        )

    def has_same_arithmetic(self, other: "Build") -> bool:
        """Replicas of different releases refuse each other, and a Task uses no package that only one has."""
        if self == other:
            return True
        if not self._has_same_data(other):
            return False
        shared_names = self.libraries.keys() & other.libraries.keys()
        task_digest = other.task_digest and (self.task_digest or other.task_digest)
        if self.has_same_code(other):
            task_digest = task_digest.replace(self.code_digest, other.code_digest).lstrip()
        is_equal = other == msgspec.structs.replace(
            self,
            release=other.release,
            libraries=other.libraries,
            task_digest=task_digest,
            former_task_digest=other.former_task_digest,
            data_digests=other.data_digests,
        )
        return is_equal and all(self.libraries[name] == other.libraries[name] for name in shared_names)

    def __str__(self) -> str:
        kernel = "native kernel" if self.has_native_kernel else "no native kernel"
        versions = {"gpsl": self.release, "PyTorch": self.torch_version} | self.libraries
        libraries = ", ".join(f"{name} {version}" for name, version in versions.items())
        task = self.task_digest and f", Task code {self.task_digest}"
        if self.data_digests:
            task += f", Task data {hashlib.sha256(msgspec.json.encode(self.data_digests)).hexdigest()[:12]}"
        return f"{libraries}, {self.cpu_class}, {kernel}, device {self.device}{task}"


class RecordBuild(RequestedCommand, frozen=True, tag="RecordBuild"):
    """Written by a run's first leader, after an upgrade of gpsl, and by `gpsl replicas accept-build`."""

    step: int
    replica_id: int
    build: Build
    discards_publication: bool = False
    """Whether other code voids the run's `PublishWeights`. False before format 7."""
