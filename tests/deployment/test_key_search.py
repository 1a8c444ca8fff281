"""A private key is found at any depth of archives, and an archive that cannot be read is refused."""

import bz2
import gzip
import io
import itertools
import lzma
import random
import tarfile
import zipfile
import zlib

import numpy as np
import pytest
import safetensors.torch
import torch
import zstandard
from torch.utils.serialization import config as serialization_config

from gpsl.deployment.packages import key_search
from gpsl.deployment.packages.archive import PackageError
from gpsl.deployment.packages.packing import pack_directory
from tests.deployment.packages import ISSUER

PAYLOAD = random.Random(0).randbytes(3000)


def encode_tar(content):
    with tarfile.open(fileobj=(output := io.BytesIO()), mode="w") as archive:
        for name, data in (("first", b"x"), ("member", content)):
            member = tarfile.TarInfo(name)
            member.size = len(data)
            archive.addfile(member, io.BytesIO(data))
    return output.getvalue()


def encode_zip(content):
    with zipfile.ZipFile(output := io.BytesIO(), "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("member", content)
    return output.getvalue()


ENCODERS = {
    "tar": encode_tar,
    "zip": encode_zip,
    "gzip": gzip.compress,
    "bzip2": bz2.compress,
    "xz": lzma.compress,
    "lzma": lambda content: lzma.compress(content, lzma.FORMAT_ALONE),
    "zstd": lambda content: zstandard.compress(content[:9]) + zstandard.compress(content[9:]),
    "zlib": zlib.compress,
}


@pytest.fixture
def pack_content(tmp_path):
    def pack(content):
        (tmp_path / "task.py").touch()
        (tmp_path / "backup").write_bytes(content)
        return pack_directory(tmp_path, "task:Task")

    return pack


@pytest.mark.parametrize(("inner", "outer"), list(itertools.product(ENCODERS, repeat=2)))
def test_key_is_found_in_nested_archives(pack_content, inner, outer):
    assert pack_content(ENCODERS[outer](ENCODERS[inner](PAYLOAD))).file_count == 2
    with pytest.raises(PackageError, match=r"backup.* contains a private key"):
        pack_content(ENCODERS[outer](ENCODERS[inner](gzip.compress(ISSUER.key_pem) + gzip.compress(PAYLOAD))))


def test_key_is_found_across_chunks_and_after_a_program(pack_content):
    for content in (
        bytes(2**20 - 9) + ISSUER.key_pem,
        b"#!/bin/sh\n" + encode_zip(ISSUER.key_pem),
        encode_zip(ISSUER.key_pem) + encode_zip(PAYLOAD),
    ):
        with pytest.raises(PackageError, match="contains a private key"):
            pack_content(content)


@pytest.mark.parametrize("name", ENCODERS)
def test_truncated_archive_is_refused_by_name(pack_content, name):
    with pytest.raises(PackageError, match="backup is an archive that cannot be searched"):
        pack_content(ENCODERS[name](PAYLOAD)[:2000])


def test_unreadable_archive_is_refused(pack_content):
    damaged_tar, encrypted_zip = bytearray(encode_tar(PAYLOAD)), bytearray(encode_zip(PAYLOAD))
    damaged_tar[1024] ^= 1
    encrypted_zip[encrypted_zip.rindex(b"PK\x01\x02") + 8] |= 1
    for content in (
        damaged_tar,
        encrypted_zip,
        b"7z\xbc\xaf\x27\x1c",
        encode_zip(b"Rar!\x1a\x07"),
        encode_tar(b"PACK\0\0\0\2"),
    ):
        with pytest.raises(PackageError, match="cannot be searched"):
            pack_content(content)


@pytest.mark.parametrize(
    ("limit", "value"), [("MAX_NESTING_DEPTH", 2), ("MAX_MEMBER_COUNT", 3), ("MAX_EXPANDED_BYTES", 9000)]
)
def test_archive_beyond_a_limit_is_refused(pack_content, monkeypatch, limit, value):
    monkeypatch.setattr(key_search, limit, value)
    pack_content(encode_zip(gzip.compress(PAYLOAD)))
    with pytest.raises(PackageError, match="cannot be searched"):
        pack_content(encode_zip(gzip.compress(encode_tar(PAYLOAD))))


def test_weight_files_are_packed(tmp_path):
    generator = torch.Generator().manual_seed(0)
    weights = {f"{index}.key": torch.randn(index, generator=generator) for index in range(300)}
    weights |= {str(value): torch.full([200], value) for value in (93, 0x9C78, 0x0178, 0x9D1F)}
    torch.save(weights, tmp_path / "weights.pt")
    torch.save(weights, tmp_path / "legacy.pt", _use_new_zipfile_serialization=False)
    safetensors.torch.save_file(weights, tmp_path / "weights.safetensors")
    np.savez_compressed(tmp_path / "weights.npz", **{name: value.numpy() for name, value in weights.items()})
    with serialization_config.patch("save.compute_crc32", False):
        torch.save(weights, tmp_path / "unchecked.pt")
    for name in ("task.py", "labels.pt.br"):
        (tmp_path / name).write_text("x^2,p\n" + "0.123,0.5\n" * 100)
    assert pack_directory(tmp_path, "task:Task").file_count == 7
