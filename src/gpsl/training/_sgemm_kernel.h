/* One block of a matrix product. _sgemm.c includes this file once for each instruction set, and defines:
 *
 *   TARGET        the instruction set, as GCC names it
 *   LANES         floats in a vector
 *   TILE_VECTORS  vectors in a row of the widest tile, whose six rows of sums must fit in the registers
 *   LOAD_MASKED, STORE_MASKED  access only the first `count` lanes
 *   NAME(name)    a unique name
 */

#define FUNCTION __attribute__((target(TARGET)))
#define PANEL_COLUMNS (TILE_VECTORS * LANES)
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

/* Copy B into rows of PANEL_COLUMNS values. Lanes past `columns` are undefined, and never reach C. */
FUNCTION INLINE void NAME(pack_panel)(float *panel, matrix b, int depth, int columns) {
    if (b.column_stride != 1) {
        transpose_into(panel, PANEL_COLUMNS, b, depth, columns);
        return;
    }
    for (int k = 0; k < depth; k++)
        for (int column = 0; column < columns; column += LANES)
            *(vector *)(panel + k * PANEL_COLUMNS + column) =
                NAME(load_lanes)(b.data + k * b.row_stride + column, MIN(LANES, columns - column));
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
                float *target = p.c + (first_row + i) * p.c_stride + v * LANES;
                int lane_count = v < vector_count - 1 ? LANES : p.columns - v * LANES;
                vector result = p.alpha * sums[i][v];
                /* With beta = 0, C may be uninitialized, and 0 * NaN is NaN. */
                if (p.beta != 0) result += p.beta * NAME(load_lanes)(target, lane_count);
                NAME(store_lanes)(target, lane_count, result);
            }
        }
    }
}

FUNCTION static void NAME(multiply_block)(product block) {
    _Alignas(64) float panel[PANEL_DEPTH * PANEL_COLUMNS];
    for (int column = 0; column < block.columns; column += PANEL_COLUMNS) {
        product p = block;
        p.columns = MIN(PANEL_COLUMNS, block.columns - column);
        p.c += column;
        NAME(pack_panel)(panel, slice_matrix(p.b, 0, column), p.depth, p.columns);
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
#undef vector
#undef TARGET
#undef LANES
#undef TILE_VECTORS
#undef LOAD_MASKED
#undef STORE_MASKED
#undef NAME
