"""Checks of the native sgemm. `test_sgemm.py` runs them in a new process, which has not imported torch."""

# ruff: noqa: E402

import ctypes
import itertools
import math

from gpsl.replica.trainer.cpu.sgemm import load_native_sgemm, set_thread_count

assert load_native_sgemm(), "the native sgemm was not built; run `make install` with a C compiler"

import torch

# One size on each side of every tile, vector, panel and block boundary.
ROW_COUNTS = (1, 7, 8, 13, 385)
COLUMN_COUNTS = (1, 8, 9, 16, 17, 32, 33, 48, 49, 64, 65, 131)
DEPTHS = (0, 1, 3, 4, 128, 129, 262)
# Sizes at which zeros are skipped, with partial vectors, mask words and panels.
SPARSE_SHAPES = ((64, 64, 64), (67, 128, 97), (97, 131, 67), (128, 263, 128), (449, 200, 229))


def embed_matrix(values, is_transposed, margin=3):
    """Return a strided copy of `values` and its storage, which is NaN everywhere else."""
    values = values.T if is_transposed else values
    storage = torch.full([size + 2 * margin for size in values.shape], math.nan)
    view = storage[margin:-margin, margin:-margin].copy_(values)
    return view.T if is_transposed else view, storage


def check_integer_products_are_exact(shapes, density):
    for rows, columns, depth in shapes:
        a, b, c = (
            torch.randint(-8, 9, shape) for shape in ((rows, depth), (depth, columns), (rows, columns))
        )
        a, b = (matrix * (torch.rand(matrix.shape) < density) for matrix in (a, b))
        product = a @ b
        for *transpositions, (alpha, beta) in itertools.product(*[(False, True)] * 3, ((1, 0), (-2, 3))):
            initial = c if beta else torch.full(c.shape, math.nan)
            (left, _), (right, _), (result, storage) = map(embed_matrix, (a, b, initial), transpositions)
            result.addmm_(left, right, alpha=alpha, beta=beta)
            case = rows, columns, depth, transpositions, alpha, beta
            assert torch.equal(result, (alpha * product + beta * c).float()), case
            assert storage.isfinite().sum() == c.numel(), case


def check_skipping_zeros_changes_no_result():
    """Blocks of 32 rows are too small for skipping. Infinity and NaN must spread also through zeros."""
    for is_transposed, special_value in itertools.product((False, True), (1, math.inf, math.nan)):
        a, b = (torch.randn(128, 200) - 1).relu(), torch.randn(200, 256)
        a[5, 150] = b[7, 200] = special_value
        a = embed_matrix(a, is_transposed)[0]
        expected = torch.cat([rows @ b for rows in a.split(32)])
        torch.testing.assert_close(a @ b, expected, rtol=0, atol=0, equal_nan=True)


def check_rounding_is_small_and_independent_of_alignment():
    a, b = torch.randn(50, 1000), torch.randn(1000, 70)
    result = a @ b
    torch.testing.assert_close(result.double(), a.double() @ b.double(), rtol=0, atol=1e-4)
    for margin in range(1, 17):
        assert torch.equal(embed_matrix(a, False, margin)[0] @ embed_matrix(b, True, margin)[0], result)
    set_thread_count(2)
    assert not torch.equal(a @ b, result), "PyTorch's BLAS sums in another order, so one of them did not run"
    torch.testing.assert_close(a @ b, result, rtol=0, atol=1e-3)


torch.manual_seed(0)
vector_bits = ctypes.c_int.in_dll(ctypes.CDLL(None), "vector_bits")
for max_vector_bits in (256, 512):
    set_thread_count(1)
    vector_bits.value = min(vector_bits.value, max_vector_bits)
    check_integer_products_are_exact(itertools.product(ROW_COUNTS, COLUMN_COUNTS, DEPTHS), density=1)
    check_integer_products_are_exact(SPARSE_SHAPES, density=0.2)
    check_skipping_zeros_changes_no_result()
    check_rounding_is_small_and_independent_of_alignment()
