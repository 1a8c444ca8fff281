/* One block of a matrix product. _sgemm.c includes this file once for each instruction set, and defines:
 *
 *   TARGET        the instruction set, as GCC names it
 *   LANES         floats in a vector
 *   TILE_VECTORS  vectors in a row of the widest tile, whose six rows of sums must fit in the registers
 *   MAX_SPARSE_DENSITY         the percentage of nonzeros in A up to which skipping its zeros pays
 *   LOAD_MASKED, STORE_MASKED  access only the first `count` lanes
 *   NONZERO_LANES(values)      a bit for each lane that is not zero, NaN included
 *   NAME(name)    a unique name
 */

#define FUNCTION __attribute__((target(TARGET)))
#define PANEL_COLUMNS (TILE_VECTORS * LANES)
#define SPARSE_COLUMNS (SPARSE_VECTORS * LANES)
#define vector NAME(vector)

typedef float vector __attribute__((vector_size(LANES * sizeof(float)), aligned(sizeof(float)), may_alias));

FUNCTION INLINE vector NAME(load_lanes)(const float *source, int count) {
    return count == LANES ? *(const vector *)source : (vector)LOAD_MASKED(source, count);
}

FUNCTION INLINE void NAME(store_lanes)(float *target, int count, vector values) {
    if (count == LANES)
        *(vector *)target = values;
    else
        STORE_MASKED(target, count, values);
}

/* Copy B into rows of `stride` values. Lanes past `columns` are undefined, and never reach C. */
FUNCTION INLINE void NAME(pack_panel)(float *panel, int stride, matrix b, int depth, int columns) {
    if (b.column_stride != 1) {
        transpose_into(panel, stride, b, depth, columns);
        return;
    }
    for (int k = 0; k < depth; k++)
        for (int column = 0; column < columns; column += LANES)
            *(vector *)(panel + k * stride + column) =
                NAME(load_lanes)(b.data + k * b.row_stride + column, MIN(LANES, columns - column));
}

FUNCTION INLINE void NAME(store_sums)(product p, int row, int column, int lane_count, vector sums) {
    float *target = p.c + row * p.c_stride + column;
    vector result = p.alpha * sums;
    /* With beta = 0, C may be uninitialized, and 0 * NaN is NaN. */
    if (p.beta != 0) result += p.beta * NAME(load_lanes)(target, lane_count);
    NAME(store_lanes)(target, lane_count, result);
}

/* tile_rows and vector_count are constants at each call, so the sums stay in registers. */
FUNCTION INLINE void NAME(multiply_panel)(int tile_rows, int vector_count, product p, const vector *panel) {
    for (int first_row = 0; first_row < p.rows; first_row += tile_rows) {
        vector sums[MAX_TILE_ROWS][TILE_VECTORS];
        const float *a_rows[MAX_TILE_ROWS];
        UNROLL for (int i = 0; i < tile_rows; i++) {
            a_rows[i] = p.a.data + MIN(first_row + i, p.rows - 1) * p.a.row_stride;
            UNROLL for (int v = 0; v < vector_count; v++) sums[i][v] = (vector){0};
        }
        for (ptrdiff_t k = 0; k < p.depth; k++) {
            UNROLL for (int i = 0; i < tile_rows; i++) {
                UNROLL for (int v = 0; v < vector_count; v++)
                    sums[i][v] += a_rows[i][k * p.a.column_stride] * panel[k * TILE_VECTORS + v];
            }
        }
        UNROLL for (int i = 0; i < tile_rows; i++) {
            if (first_row + i >= p.rows) break;
            UNROLL for (int v = 0; v < vector_count; v++) {
                int lane_count = v < vector_count - 1 ? LANES : p.columns - v * LANES;
                NAME(store_sums)(p, first_row + i, v * LANES, lane_count, sums[i][v]);
            }
        }
    }
}

FUNCTION INLINE void NAME(find_nonzeros)(nonzero_masks masks, product p) {
    typedef uint32_t words __attribute__((vector_size(sizeof(vector)), aligned(4), may_alias));
    for (int first_k = 0; first_k < PANEL_DEPTH; first_k += 32) {
        int last_k = MIN(first_k + 32, p.depth);
        if (p.a.column_stride == 1)
            for (int row = 0; row < p.rows; row++) {
                uint32_t mask = 0;
                for (int k = first_k; k < last_k; k += LANES) {
                    vector values = NAME(load_lanes)(slice_matrix(p.a, row, k).data, MIN(LANES, last_k - k));
                    mask |= (uint32_t)NONZERO_LANES(values) << k % 32;
                }
                masks[first_k / 32][row] = mask;
            }
        else
            for (int row = 0; row < p.rows; row += LANES) {
                int row_count = MIN(LANES, p.rows - row);
                words mask = {0};
                for (int k = first_k; k < last_k; k++) {
                    vector values = NAME(load_lanes)(slice_matrix(p.a, row, k).data, row_count);
                    mask |= (words)(values != 0) & (1u << k % 32);
                }
                *(words *)&masks[first_k / 32][row] = mask;
            }
    }
}

FUNCTION INLINE int NAME(is_finite)(const vector *values, int count) {
    int nonfinite_lanes = 0;
    for (int i = 0; i < count; i += SPARSE_VECTORS) {
        vector zeros = {0};
        UNROLL for (int v = 0; v < SPARSE_VECTORS; v++) zeros += 0 * values[i + v];
        nonfinite_lanes |= NONZERO_LANES(zeros);
    }
    return !nonfinite_lanes;
}

/* Skip the zeros of A, and add the other terms in the order of multiply_panel.
 * Return the number of columns that are done: whole panels, up to the first one where 0 * B is NaN. */
FUNCTION static int NAME(multiply_sparse)(product p) {
    _Alignas(64) vector panel[PANEL_DEPTH * SPARSE_VECTORS];
    nonzero_masks masks;
    NAME(find_nonzeros)(masks, p);
    int column = 0;
    for (; column + SPARSE_COLUMNS <= p.columns; column += SPARSE_COLUMNS) {
        matrix b = slice_matrix(p.b, 0, column);
        NAME(pack_panel)((float *)panel, SPARSE_COLUMNS, b, p.depth, SPARSE_COLUMNS);
        if (!NAME(is_finite)(panel, p.depth * SPARSE_VECTORS)) break;
        for (int row = 0; row < p.rows; row++) {
            vector sums[SPARSE_VECTORS] = {0};
            for (int word = 0; word < PANEL_DEPTH / 32; word += 2) {
                uint64_t mask = masks[word][row] | (uint64_t)masks[word + 1][row] << 32;
                for (; mask; mask &= mask - 1) {
                    ptrdiff_t k = word * 32 + _tzcnt_u64(mask);
                    const vector *b_row = panel + k * SPARSE_VECTORS;
                    __asm__("" : "+r"(b_row)); /* Otherwise GCC computes each vector's address anew. */
                    UNROLL for (int v = 0; v < SPARSE_VECTORS; v++)
                        sums[v] += *slice_matrix(p.a, row, k).data * b_row[v];
                }
            }
            UNROLL for (int v = 0; v < SPARSE_VECTORS; v++)
                NAME(store_sums)(p, row, column + v * LANES, LANES, sums[v]);
        }
    }
    return column;
}

FUNCTION static void NAME(multiply_block)(product block) {
    _Alignas(64) float panel[PANEL_DEPTH * PANEL_COLUMNS];
    int is_sparse = block.columns >= SPARSE_COLUMNS && MIN(block.rows, block.depth) >= MIN_SPARSE_SIDE &&
                    estimate_density(block) <= MAX_SPARSE_DENSITY;
    int column = is_sparse ? NAME(multiply_sparse)(block) : 0;
    for (; column < block.columns; column += PANEL_COLUMNS) {
        product p = block;
        p.columns = MIN(PANEL_COLUMNS, block.columns - column);
        p.c += column;
        NAME(pack_panel)(panel, PANEL_COLUMNS, slice_matrix(p.b, 0, column), p.depth, p.columns);
        int vector_count = (p.columns + LANES - 1) / LANES;
        if (vector_count == TILE_VECTORS) NAME(multiply_panel)(6, TILE_VECTORS, p, (vector *)panel);
#if TILE_VECTORS == 4
        else if (vector_count == 3) NAME(multiply_panel)(MAX_TILE_ROWS, 3, p, (vector *)panel);
        else if (vector_count == 2) NAME(multiply_panel)(MAX_TILE_ROWS, 2, p, (vector *)panel);
#endif
        else NAME(multiply_panel)(MAX_TILE_ROWS, 1, p, (vector *)panel);
    }
}

#undef FUNCTION
#undef PANEL_COLUMNS
#undef SPARSE_COLUMNS
#undef vector
#undef TARGET
#undef LANES
#undef TILE_VECTORS
#undef MAX_SPARSE_DENSITY
#undef LOAD_MASKED
#undef STORE_MASKED
#undef NONZERO_LANES
#undef NAME
