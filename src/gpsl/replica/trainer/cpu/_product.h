/* The matrix product that _sgemm.c computes, for BLAS calls and for the instructions of _instructions.c. */

#include <stddef.h>

#define INLINE static inline __attribute__((always_inline))
#define UNROLL _Pragma("GCC unroll 8")
#define MIN(a, b) ((a) < (b) ? (a) : (b))

typedef struct {
    const float *data;
    ptrdiff_t row_stride, column_stride;
} matrix;

/* C[rows x columns] = alpha * A[rows x depth] * B[depth x columns] + beta * addend, where C is row-major. */
typedef struct {
    ptrdiff_t rows, columns, depth;
    float alpha, beta;
    matrix a, b;
    matrix addend;     /* It has contiguous rows, and may be C. Its data is null if there is none. */
    int is_rectified;  /* Whether negative results become 0. */
    const float *gate; /* If not null, it has the layout of C, and a result becomes 0 where gate <= 0. */
    float *c;
    ptrdiff_t c_stride;
} product;

extern int vector_bits;

__attribute__((visibility("hidden"))) void compute_product(product p);
