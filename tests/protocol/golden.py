"""Computes the values on which two releases with one protocol version must agree.

`python -m tests.protocol.golden` writes the file of `PROTOCOL_VERSION`. Never change that of a released one.
"""

import json
from pathlib import Path
from typing import get_args
from unittest import mock

import msgspec
import msgspec.inspect as types
import numpy as np
import torch
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from gpsl.deployment.packages.archive import encode_archive
from gpsl.deployment.packages.signing import compute_package_id, encode_signed_content
from gpsl.ledger.layout import RowType
from gpsl.model.client_definition import compute_definition_digest
from gpsl.model.quantization import quantize_rows
from gpsl.model.randomness import derive_seed
from gpsl.protocol import client_messages as wire
from gpsl.protocol.checksum import compute_checksum
from gpsl.protocol.fixed_point import GradientFormat, encode_gradient
from gpsl.protocol.masking import GradientMasker, add_sum_mask, encode_mask_context, find_neighbors
from gpsl.protocol.versions import PROTOCOL_VERSION
from gpsl.sampling.permutation import build_sample_order
from gpsl.settings import DeclaredRow, RunSettings, TaskPackage, TrainingSettings
from gpsl.transport import key_agreement
from gpsl.transport.framing import UnknownMessage, encode_frames

DIRECTIONS = {"from_client": wire.ClientMessage, "to_client": wire.GatewayMessage}


def get_golden_path(version):
    return Path(__file__).with_name(f"version_{version}.json")


def build_example(schema, number):
    """Return a valid value of `schema`. Adjacent fields get different `number`s, so that a swap shows."""
    match schema:
        case types.StructType():
            fields = enumerate(schema.fields, number + 1)
            return schema.cls(**{field.name: build_example(field.type, index) for index, field in fields})
        case types.UnionType():
            return build_example(next(t for t in schema.types if t != types.NoneType()), number)
        case types.LiteralType():
            return schema.values[0]
        case types.TupleType():
            return [build_example(item, index) for index, item in enumerate(schema.item_types, number)]
        case types.CollectionType():
            return [build_example(schema.item_type, number)]
        case types.DictType():
            return {build_example(schema.key_type, number): build_example(schema.value_type, number)}
        case types.BytesType() | types.MemoryViewType():
            return bytes([number]) * (schema.min_length or 4)
        case types.StrType():
            return f"text{number}"
        case types.BoolType():
            return number % 2 == 0
        case types.FloatType():
            return float(min(number, schema.le or number, (schema.lt or number + 1) - 0.5))
        case types.IntType() | types.AnyType():
            return number
    raise NotImplementedError(f"no example for {schema}")


def list_fields(value, path=""):
    """Return the leaves of a decoded message, by the dotted names under which they are encoded."""
    if isinstance(value, msgspec.Struct):
        value = dict(zip(value.__struct_encode_fields__, msgspec.structs.astuple(value), strict=True))
    if isinstance(value, dict | list | tuple):
        items = value.items() if isinstance(value, dict) else enumerate(value)
        return {
            name: leaf for key, item in items for name, leaf in list_fields(item, f"{path}{key}.").items()
        }
    return {path[:-1]: bytes(value[:4]).hex() if isinstance(value, bytes | memoryview) else value}


def build_frames(union):
    messages = [
        build_example(types.type_info(cls), 0) for cls in get_args(union) if cls is not UnknownMessage
    ]
    return {
        message.__struct_config__.tag: {"frame": encode_frames(message).hex(), "fields": list_fields(message)}
        for message in messages
    }


def compute_masks(gradient_format):
    """The private keys are fixed, and the check of the neighbor's certificate is omitted."""
    own_key, neighbor_key = (X25519PrivateKey.from_private_bytes(bytes([n]) * 32) for n in (1, 2))
    with (
        mock.patch.object(key_agreement, "Signer"),
        mock.patch.object(key_agreement.KeyAgreement, "_load_private_key", return_value=own_key),
        mock.patch.object(key_agreement, "_verify_key", return_value=neighbor_key.public_key()),
    ):
        masker = GradientMasker(key_agreement.KeyAgreement(None, Path()))
        masker.begin_run(b"run")
        words = np.zeros(2**17, gradient_format.word_dtype)
        add_sum_mask(words, masker.derive_sum_key(6, 2))
        context = encode_mask_context(b"run", wire.WindowSpec(1, 2, 3, 4, bytes(32)), gradient_format, 6)
        neighbor = key_agreement.MaskingKey(neighbor_key.public_key().public_bytes_raw(), b"")
        masker.add_masks(words, [neighbor], context)
    return words[[0, 1, -2, -1]].tolist()


def compute_values():
    rows = torch.tensor([[[-1.0, 0.0, 0.25, 2.75], [0.5, 1.0, 1.5, 7.5]]])
    formats = [GradientFormat((8,), 4, (-20,)), GradientFormat((8,), 8, (-50,), 4)]
    model = torch.nn.Sequential(torch.nn.Conv2d(1, 2, 3), torch.nn.ReLU())
    package = TaskPackage(bytes(32), 1, DeclaredRow("row", 2), b"", b"", 3)
    return {
        "masks": list(map(compute_masks, formats)),
        "neighbors": find_neighbors(range(0, 20, 2), 2),
        "fixed_point_words": [encode_gradient(rows.numpy().data.cast("B"), f)[:8].tolist() for f in formats],
        "permutation": build_sample_order(12, 1, 2, 3).tolist(),
        "permutation_with_head": build_sample_order(12, 1, 2, 3, head_count=3, excluded=[0, 5]).tolist(),
        "seeds": [derive_seed(1, "task"), derive_seed(1, 2, 3, 4)],
        "quantized_rows": [
            quantize_rows(rows, RowType(dtype, (2, 4))).numpy().tobytes().hex()
            for dtype in ("qint8", "qint4")
        ],
        "checksum": compute_checksum([memoryview(b"content")]).hex(),
        "definition_digest": compute_definition_digest(
            mock.Mock(training_settings=TrainingSettings(task="module:Class")), model
        ).hex(),
        "archive": encode_archive({"directory/file": b"content"}).hex(),
        "signed_content": encode_signed_content(RunSettings(package=package)).hex(),
        "package_id": compute_package_id(
            RunSettings(TrainingSettings(task="module:Class"), task={"cut": [1, 0.5]}, package=package)
        ),
    }


if __name__ == "__main__":
    sections = {name: build_frames(union) for name, union in DIRECTIONS.items()} | {
        "values": compute_values()
    }
    lines = [
        f'"{section}/{name}": {json.dumps(value)}'
        for section, values in sections.items()
        for name, value in values.items()
    ]
    get_golden_path(PROTOCOL_VERSION).write_text("{\n" + ",\n".join(lines) + "\n}\n")
