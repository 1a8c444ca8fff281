/* BLAS sgemm for one thread of an AMD processor with AVX-512, where MKL selects an AVX2 kernel.
 *
 * sgemm.py loads this library before PyTorch, so the dynamic linker binds PyTorch's calls to it.
 *
 * Everything below sgemm_ is row-major: C[rows x columns] = alpha * A[rows x depth] * B[depth x columns]
 * + beta * C. An element of C is summed in an order that depends on the depth alone, never on alignment.
 */

#include <immintrin.h>
#include <stddef.h>

#define AVX512 __attribute__((target("avx512f")))
#define INLINE static inline __attribute__((always_inline))
#define UNROLL _Pragma("GCC unroll 12")
#define MIN(a, b) ((a) < (b) ? (a) : (b))

enum {
    LANES = 16,
    MAX_TILE_ROWS = 12,
    MAX_TILE_VECTORS = 4,
    PANEL_COLUMNS = MAX_TILE_VECTORS * LANES,
    PANEL_DEPTH = 128, /* A panel takes 32 KiB and stays in the L1 cache. */
    BLOCK_ROWS = 768,  /* A block of A takes 384 KiB and stays in the L2 cache. */
    MIN_SIDE = 8,      /* Copying a panel does not pay for fewer rows, nor a vector for fewer columns. */
};

typedef void sgemm_function(const char *, const char *, const int *, const int *, const int *, const float *,
                            const float *, const int *, const float *, const int *, const float *, float *,
                            const int *);

typedef struct {
    const float *data;
    ptrdiff_t row_stride, column_stride;
} matrix;

/* Set by sgemm.py. With a null original_sgemm, this library computes every product. */
sgemm_function *original_sgemm;
int is_enabled;

int is_supported(void) { return __builtin_cpu_is("amd") && __builtin_cpu_supports("avx512f"); }

INLINE matrix slice_matrix(matrix source, ptrdiff_t row, ptrdiff_t column) {
    source.data += row * source.row_stride + column * source.column_stride;
    return source;
}

INLINE __mmask16 mask_lanes(int count) { return count >= LANES ? 0xFFFF : (1 << count) - 1; }

/* Copy B into rows of PANEL_COLUMNS values. Lanes past `columns` stay undefined and are never stored. */
AVX512 static void pack_panel(float *panel, matrix b, int depth, int columns) {
    if (b.column_stride == 1) {
        for (int k = 0; k < depth; k++)
            for (int j = 0; j < columns; j += LANES)
                _mm512_store_ps(panel + k * PANEL_COLUMNS + j,
                                _mm512_maskz_loadu_ps(mask_lanes(columns - j), b.data + k * b.row_stride + j));
        return;
    }
    for (int j = 0; j < columns; j += 4) {
        const float *sources[4];
        for (int i = 0; i < 4; i++) sources[i] = b.data + MIN(j + i, columns - 1) * b.column_stride;
        int k = 0;
        for (; k + 4 <= depth; k += 4) {
            __m128 block[4];
            for (int i = 0; i < 4; i++) block[i] = _mm_loadu_ps(sources[i] + k);
            _MM_TRANSPOSE4_PS(block[0], block[1], block[2], block[3]);
            for (int i = 0; i < 4; i++) _mm_store_ps(panel + (k + i) * PANEL_COLUMNS + j, block[i]);
        }
        for (; k < depth; k++)
            for (int i = 0; i < 4; i++) panel[k * PANEL_COLUMNS + j + i] = sources[i][k];
    }
}

/* tile_rows and vector_count are constants at each call, so the sums stay in registers. */
AVX512 INLINE void multiply_panel(int tile_rows, int vector_count, int rows, int columns, int depth, float alpha,
                                  matrix a, const float *panel, float beta, float *c, ptrdiff_t c_stride) {
    for (int first_row = 0; first_row < rows; first_row += tile_rows) {
        __m512 sums[MAX_TILE_ROWS][MAX_TILE_VECTORS];
        const float *a_rows[MAX_TILE_ROWS];
        UNROLL for (int i = 0; i < tile_rows; i++) {
            a_rows[i] = a.data + MIN(first_row + i, rows - 1) * a.row_stride;
            UNROLL for (int v = 0; v < vector_count; v++) sums[i][v] = _mm512_setzero_ps();
        }
        for (ptrdiff_t k = 0; k < depth; k++) {
            UNROLL for (int i = 0; i < tile_rows; i++) {
                __m512 factor = _mm512_set1_ps(a_rows[i][k * a.column_stride]);
                UNROLL for (int v = 0; v < vector_count; v++) sums[i][v] =
                    _mm512_fmadd_ps(factor, _mm512_load_ps(panel + k * PANEL_COLUMNS + v * LANES), sums[i][v]);
            }
        }
        UNROLL for (int i = 0; i < tile_rows; i++) {
            if (first_row + i >= rows) break;
            UNROLL for (int v = 0; v < vector_count; v++) {
                float *target = c + (first_row + i) * c_stride + v * LANES;
                __mmask16 mask = mask_lanes(columns - v * LANES);
                __m512 result = _mm512_mul_ps(sums[i][v], _mm512_set1_ps(alpha));
                if (beta != 0) /* Otherwise C may be uninitialized, and 0 * NaN is NaN. */
                    result = _mm512_fmadd_ps(_mm512_maskz_loadu_ps(mask, target), _mm512_set1_ps(beta), result);
                _mm512_mask_storeu_ps(target, mask, result);
            }
        }
    }
}

AVX512 static void multiply_block(int rows, int columns, int depth, float alpha, matrix a, matrix b, float beta,
                                  float *c, ptrdiff_t c_stride) {
    _Alignas(64) float panel[PANEL_DEPTH * PANEL_COLUMNS];
    pack_panel(panel, b, depth, columns);
    if (columns > 3 * LANES)
        multiply_panel(6, 4, rows, columns, depth, alpha, a, panel, beta, c, c_stride);
    else if (columns > 2 * LANES)
        multiply_panel(8, 3, rows, columns, depth, alpha, a, panel, beta, c, c_stride);
    else if (columns > LANES)
        multiply_panel(8, 2, rows, columns, depth, alpha, a, panel, beta, c, c_stride);
    else
        multiply_panel(8, 1, rows, columns, depth, alpha, a, panel, beta, c, c_stride);
}

/* A column-major operand, read as row-major, is its own transpose. */
static matrix view_transpose(const float *data, char operation, int stride) {
    return operation == 'N' || operation == 'n' ? (matrix){data, stride, 1} : (matrix){data, 1, stride};
}

void sgemm_(const char *transa, const char *transb, const int *m, const int *n, const int *k, const float *alpha,
            const float *a, const int *lda, const float *b, const int *ldb, const float *beta, float *c,
            const int *ldc) {
    if (original_sgemm && (!is_enabled || MIN(*m, *n) < MIN_SIDE || *k == 0 || *alpha == 0)) {
        original_sgemm(transa, transb, m, n, k, alpha, a, lda, b, ldb, beta, c, ldc);
        return;
    }
    matrix left = view_transpose(b, *transb, *ldb), right = view_transpose(a, *transa, *lda);
    for (ptrdiff_t row = 0; row < *n; row += BLOCK_ROWS)
        for (ptrdiff_t inner = 0; inner == 0 || inner < *k; inner += PANEL_DEPTH)
            for (ptrdiff_t column = 0; column < *m; column += PANEL_COLUMNS)
                multiply_block(MIN(BLOCK_ROWS, *n - row), MIN(PANEL_COLUMNS, *m - column),
                               MIN(PANEL_DEPTH, *k - inner), *alpha, slice_matrix(left, row, inner),
                               slice_matrix(right, inner, column), inner ? 1 : *beta, c + row * *ldc + column, *ldc);
}
