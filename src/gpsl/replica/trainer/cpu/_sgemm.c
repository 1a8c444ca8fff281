/* BLAS sgemm for one thread of an AMD processor, where MKL selects a slow kernel.
 *
 * sgemm.py loads this library before PyTorch, so the dynamic linker binds PyTorch's calls to it.
 * An element of the result is summed in an order that depends on the sizes alone, never on alignment.
 * Terms with a zero factor from A may be skipped: a ReLU's outputs and gradients are often mostly zeros.
 */

#include <immintrin.h>
#include <stdint.h>

#include "_product.h"

enum {
    MAX_TILE_ROWS = 8,
    PANEL_DEPTH = 128, /* A panel of B takes at most 32 KiB and stays in the L1 cache. */
    BLOCK_ROWS = 384,  /* A block of A takes 192 KiB and stays in the L2 cache. */
    MIN_SIDE = 8,      /* Copying a panel does not pay for fewer rows, nor a vector for fewer columns. */
    SPARSE_VECTORS = 8,   /* Independent sums for two FMA units with a latency of 4 cycles. */
    MIN_SPARSE_SIDE = 64, /* Finding the zeros does not pay for fewer rows or a smaller depth. */
    SPARSE_GROUP_ROWS = 128,
    MAX_SPARSE_DENSITY = 55, /* The percentage of nonzeros in A up to which skipping its zeros pays. */
    DENSITY_SAMPLES = 128,
};

/* Bit k % 32 of masks[k / 32][row] is set if A[row][k] is not zero. */
typedef uint32_t nonzero_masks[PANEL_DEPTH / 32][BLOCK_ROWS];

typedef void sgemm_function(const char *, const char *, const int *, const int *, const int *, const float *,
                            const float *, const int *, const float *, const int *, const float *, float *,
                            const int *);

INLINE matrix slice_matrix(matrix source, ptrdiff_t row, ptrdiff_t column) {
    source.data += row * source.row_stride + column * source.column_stride;
    return source;
}

/* Return the part of `p` that computes C from `row` and `column` on. */
INLINE product slice_product(product p, ptrdiff_t row, ptrdiff_t column) {
    p.rows -= row;
    p.columns -= column;
    p.a = slice_matrix(p.a, row, 0);
    p.b = slice_matrix(p.b, 0, column);
    p.c += row * p.c_stride + column;
    if (p.addend.data) p.addend = slice_matrix(p.addend, row, column);
    if (p.gate) p.gate += row * p.c_stride + column;
    return p;
}

/* Return the percentage of nonzeros in a sample of A. The factor 37 spreads the sample over the depth. */
static int estimate_density(product p) {
    int nonzero_count = 0;
    for (size_t i = 0; i < DENSITY_SAMPLES; i++) {
        size_t row = i * p.rows / DENSITY_SAMPLES, k = i * 37 % DENSITY_SAMPLES * p.depth / DENSITY_SAMPLES;
        nonzero_count += *slice_matrix(p.a, row, k).data != 0;
    }
    return 100 * nonzero_count / DENSITY_SAMPLES;
}

#define TARGET "avx2,fma,bmi"
#define LANES 8
#define TILE_VECTORS 2
#define MASK_AVX2(count) \
    _mm256_cmpgt_epi32(_mm256_set1_epi32(count), _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7))
#define LOAD_MASKED(source, count) _mm256_maskload_ps(source, MASK_AVX2(count))
#define STORE_MASKED(target, count, values) _mm256_maskstore_ps(target, MASK_AVX2(count), values)
#define NONZERO_LANES(values) _mm256_movemask_ps(_mm256_cmp_ps(values, _mm256_setzero_ps(), _CMP_NEQ_UQ))
#define INTRINSIC(name) _mm256_##name##_ps
#define LOAD_QUADS(starts, row) _mm256_loadu2_m128((starts)[4] + row, (starts)[0] + row)
#define APPLY_GATE(values, gate) _mm256_and_ps(values, _mm256_cmp_ps(gate, _mm256_setzero_ps(), _CMP_NLE_UQ))
#define NAME(name) name##_avx2
#include "_sgemm_kernel.h"

#define TARGET "avx512f,bmi"
#define LANES 16
#define TILE_VECTORS 4
#define LOAD_MASKED(source, count) _mm512_maskz_loadu_ps((1 << (count)) - 1, source)
#define STORE_MASKED(target, count, values) _mm512_mask_storeu_ps(target, (1 << (count)) - 1, values)
#define NONZERO_LANES(values) _mm512_cmp_ps_mask(values, _mm512_setzero_ps(), _CMP_NEQ_UQ)
#define INTRINSIC(name) _mm512_##name##_ps
#define INSERT_QUAD(values, starts, row, lane) \
    _mm512_insertf32x4(values, _mm_loadu_ps((starts)[4 * lane] + row), lane)
#define LOAD_QUADS(starts, row)                                                                     \
    INSERT_QUAD(INSERT_QUAD(INSERT_QUAD(_mm512_castps128_ps512(_mm_loadu_ps((starts)[0] + row)), \
                                        starts, row, 1), starts, row, 2), starts, row, 3)
#define APPLY_GATE(values, gate) \
    _mm512_maskz_mov_ps(_mm512_cmp_ps_mask(gate, _mm512_setzero_ps(), _CMP_NLE_UQ), values)
#define NAME(name) name##_avx512
#include "_sgemm_kernel.h"

/* sgemm.py sets these. vector_bits = 0 passes every call to original_sgemm, unless that is null. */
sgemm_function *original_sgemm;
int vector_bits;

/* Return the widest vectors that this library can use on this processor, or 0 if it should not be used. */
int detect_vector_bits(void) {
    if (!__builtin_cpu_is("amd") || !__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("fma") ||
        !__builtin_cpu_supports("bmi"))
        return 0;
    return __builtin_cpu_supports("avx512f") ? 512 : 256;
}

void compute_product(product p) {
    for (ptrdiff_t row = 0; row < p.rows; row += BLOCK_ROWS)
        for (ptrdiff_t inner = 0; inner == 0 || inner < p.depth; inner += PANEL_DEPTH) {
            product block = slice_product(p, row, 0);
            block.rows = MIN(BLOCK_ROWS, block.rows);
            block.depth = MIN(PANEL_DEPTH, p.depth - inner);
            block.a = slice_matrix(block.a, 0, inner);
            block.b = slice_matrix(block.b, inner, 0);
            if (inner) block.beta = 1, block.addend = (matrix){block.c, p.c_stride, 1};
            if (inner + PANEL_DEPTH < p.depth) block.is_rectified = 0, block.gate = NULL;
            (vector_bits == 512 ? multiply_block_avx512 : multiply_block_avx2)(block);
        }
}

/* A column-major operand, read as row-major, is its own transpose. */
static matrix view_transpose(const float *data, char operation, int stride) {
    return operation == 'N' || operation == 'n' ? (matrix){data, stride, 1} : (matrix){data, 1, stride};
}

void sgemm_(const char *transa, const char *transb, const int *m, const int *n, const int *k,
            const float *alpha, const float *a, const int *lda, const float *b, const int *ldb,
            const float *beta, float *c, const int *ldc) {
    if (original_sgemm && (vector_bits == 0 || MIN(*m, *n) < MIN_SIDE || *k == 0 || *alpha == 0)) {
        original_sgemm(transa, transb, m, n, k, alpha, a, lda, b, ldb, beta, c, ldc);
        return;
    }
    compute_product((product){
        .rows = *n,
        .columns = *m,
        .depth = *k,
        .alpha = *alpha,
        .beta = *beta,
        .a = view_transpose(b, *transb, *ldb),
        .b = view_transpose(a, *transa, *lda),
        /* With beta = 0, C may be uninitialized, and 0 * NaN is NaN. */
        .addend = {*beta != 0 ? c : NULL, *ldc, 1},
        .c = c,
        .c_stride = *ldc,
    });
}
