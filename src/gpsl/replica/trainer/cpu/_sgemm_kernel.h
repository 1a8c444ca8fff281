/* One block of a matrix product. _sgemm.c includes this file once for each instruction set, and defines:
 *
 *   TARGET        the instruction set, as GCC names it
 *   LANES         floats in a vector
 *   TILE_VECTORS  vectors in a row of the widest tile, whose six rows of sums must fit in the registers
 *   LOAD_MASKED, STORE_MASKED  access only the first `count` lanes
 *   NONZERO_LANES(values)      a bit for each lane that is not zero, NaN included
 *   APPLY_GATE(values, gate)   0 in each lane where gate <= 0
 *   LOAD_QUADS(starts, row)    four values from `row` on of every fourth of `starts`
 *   INTRINSIC(name)            the intrinsic of that name for a vector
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

/* Copy column-major `source` to row-major `target`. The last column is repeated to fill a vector. */
FUNCTION INLINE void NAME(transpose_into)(float *target, ptrdiff_t stride, matrix source, ptrdiff_t rows,
                                          ptrdiff_t columns) {
    for (ptrdiff_t column = 0, row; column < columns; column += LANES) {
        const float *starts[LANES];
        for (int i = 0; i < LANES; i++) starts[i] = slice_matrix(source, 0, MIN(column + i, columns - 1)).data;
        for (row = 0; row + 4 <= rows; row += 4) {
            vector quads[4]; /* Each 128-bit lane holds a matrix of 4 x 4. */
            UNROLL for (int i = 0; i < 4; i++) quads[i] = LOAD_QUADS(starts + i, row);
            vector low = INTRINSIC(unpacklo)(quads[0], quads[1]), high = INTRINSIC(unpackhi)(quads[0], quads[1]);
            vector next_low = INTRINSIC(unpacklo)(quads[2], quads[3]);
            vector next_high = INTRINSIC(unpackhi)(quads[2], quads[3]);
            quads[0] = INTRINSIC(shuffle)(low, next_low, 0x44);
            quads[1] = INTRINSIC(shuffle)(low, next_low, 0xEE);
            quads[2] = INTRINSIC(shuffle)(high, next_high, 0x44);
            quads[3] = INTRINSIC(shuffle)(high, next_high, 0xEE);
            UNROLL for (int i = 0; i < 4; i++) *(vector *)(target + (row + i) * stride + column) = quads[i];
        }
        for (; row < rows; row++)
            for (int i = 0; i < LANES; i++) target[row * stride + column + i] = starts[i][row];
    }
}

/* Copy B into rows of `stride` values. Lanes past `columns` are undefined, and never reach C. */
FUNCTION INLINE void NAME(pack_panel)(float *panel, ptrdiff_t stride, matrix b, ptrdiff_t depth,
                                      ptrdiff_t columns) {
    if (b.column_stride != 1) {
        NAME(transpose_into)(panel, stride, b, depth, columns);
        return;
    }
    for (ptrdiff_t k = 0; k < depth; k++)
        for (ptrdiff_t column = 0; column < columns; column += LANES)
            *(vector *)(panel + k * stride + column) =
                NAME(load_lanes)(b.data + k * b.row_stride + column, MIN(LANES, columns - column));
}

/* Complete and store `vector_count` vectors of a row of C. The last one has `last_lanes` lanes. */
FUNCTION INLINE void NAME(store_sums)(const product *p, ptrdiff_t row, int vector_count, int last_lanes,
                                      vector *sums) {
#define FOR_EACH_VECTOR UNROLL for (int v = 0; v < vector_count; v++)
#define LANE_COUNT (v < vector_count - 1 ? LANES : last_lanes)
    if (p->alpha != 1) FOR_EACH_VECTOR sums[v] *= p->alpha;
    if (p->addend.data) {
        const float *addend = slice_matrix(p->addend, row, 0).data;
        FOR_EACH_VECTOR sums[v] += p->beta * NAME(load_lanes)(addend + v * LANES, LANE_COUNT);
    }
    if (p->is_rectified) FOR_EACH_VECTOR sums[v] = INTRINSIC(max)((vector){0}, sums[v]);
    if (p->gate) {
        const float *gate = p->gate + row * p->c_stride;
        FOR_EACH_VECTOR sums[v] = APPLY_GATE(sums[v], NAME(load_lanes)(gate + v * LANES, LANE_COUNT));
    }
    float *target = p->c + row * p->c_stride;
    FOR_EACH_VECTOR NAME(store_lanes)(target + v * LANES, LANE_COUNT, sums[v]);
#undef FOR_EACH_VECTOR
#undef LANE_COUNT
}

/* tile_rows and vector_count are constants at each call, so the sums stay in registers. */
FUNCTION INLINE void NAME(multiply_panel)(int tile_rows, int vector_count, int last_lanes, const product *p,
                                          const vector *panel) {
    for (ptrdiff_t first_row = 0; first_row < p->rows; first_row += tile_rows) {
        vector sums[MAX_TILE_ROWS][TILE_VECTORS];
        const float *a_rows[MAX_TILE_ROWS];
        UNROLL for (int i = 0; i < tile_rows; i++) {
            a_rows[i] = p->a.data + MIN(first_row + i, p->rows - 1) * p->a.row_stride;
            UNROLL for (int v = 0; v < vector_count; v++) sums[i][v] = (vector){0};
        }
        ptrdiff_t offset = 0, stride = p->a.column_stride;
        for (const vector *b = panel; b != panel + p->depth * vector_count; b += vector_count) {
            UNROLL for (int i = 0; i < tile_rows; i++) {
                UNROLL for (int v = 0; v < vector_count; v++) sums[i][v] += a_rows[i][offset] * b[v];
            }
            offset += stride;
            __asm__("" : "+r"(offset)); /* Otherwise GCC advances a pointer for each row. */
        }
        UNROLL for (int i = 0; i < tile_rows; i++) {
            if (first_row + i < p->rows) NAME(store_sums)(p, first_row + i, vector_count, last_lanes, sums[i]);
        }
    }
}

/* Return the bits of `count` contiguous values that are not zero. */
FUNCTION INLINE uint32_t NAME(find_nonzero_bits)(const float *values, ptrdiff_t count) {
    uint32_t mask = 0;
    UNROLL for (ptrdiff_t k = 0; k < count; k += LANES)
        mask |= (uint32_t)NONZERO_LANES(NAME(load_lanes)(values + k, MIN(LANES, count - k))) << k;
    return mask;
}

FUNCTION INLINE void NAME(find_nonzeros)(nonzero_masks masks, product p) {
    typedef uint32_t words __attribute__((vector_size(sizeof(vector)), aligned(4), may_alias));
    if (p.a.column_stride == 1)
        for (ptrdiff_t row = 0; row < p.rows; row++) {
            UNROLL for (ptrdiff_t k = 0; k < PANEL_DEPTH; k += 32) {
                const float *values = p.a.data + row * p.a.row_stride + k;
                masks[k / 32][row] = k + 32 <= p.depth ? NAME(find_nonzero_bits)(values, 32)
                                                       : NAME(find_nonzero_bits)(values, p.depth - k);
            }
        }
    else
        for (ptrdiff_t first_k = 0; first_k < PANEL_DEPTH; first_k += 32)
            for (ptrdiff_t row = 0; row < p.rows; row += LANES) {
                int row_count = MIN(LANES, p.rows - row);
                words mask = {0};
                for (ptrdiff_t k = MIN(first_k + 32, p.depth) - 1; k >= first_k; k--) {
                    vector values = NAME(load_lanes)(p.a.data + row + k * p.a.column_stride, row_count);
                    mask = mask + mask - (words)(values != 0);
                }
                *(words *)&masks[first_k / 32][row] = mask;
            }
}

FUNCTION INLINE int NAME(is_finite)(const vector *values, ptrdiff_t count) {
    vector zeros[SPARSE_VECTORS] = {0};
    for (ptrdiff_t i = 0; i < count; i += SPARSE_VECTORS) {
        UNROLL for (int v = 0; v < SPARSE_VECTORS; v++) zeros[v] += 0 * values[i + v];
    }
    UNROLL for (int v = 1; v < SPARSE_VECTORS; v++) zeros[0] += zeros[v];
    return !NONZERO_LANES(zeros[0]);
}

/* a_stride is the column stride of A, and a constant at one of the calls. Only half of the panel fits in the
 * L1 cache, so a group of rows takes its terms from one half, and then from the other. */
FUNCTION INLINE void NAME(multiply_nonzeros)(const product *p, ptrdiff_t a_stride, nonzero_masks masks,
                                             const vector *panel) {
    _Alignas(64) vector partial_sums[SPARSE_GROUP_ROWS][SPARSE_VECTORS];
    for (ptrdiff_t first_row = 0; first_row < p->rows; first_row += SPARSE_GROUP_ROWS) {
        UNROLL for (ptrdiff_t first_k = 0; first_k < PANEL_DEPTH; first_k += 64)
            for (ptrdiff_t row = first_row; row < MIN(first_row + SPARSE_GROUP_ROWS, p->rows); row++) {
                vector sums[SPARSE_VECTORS], *saved = partial_sums[row - first_row];
                UNROLL for (int v = 0; v < SPARSE_VECTORS; v++) sums[v] = first_k ? saved[v] : (vector){0};
                const float *a_row = slice_matrix(p->a, row, first_k).data;
                uint64_t mask = masks[first_k / 32][row] | (uint64_t)masks[first_k / 32 + 1][row] << 32;
                for (; mask; mask &= mask - 1) {
                    ptrdiff_t k = _tzcnt_u64(mask);
                    const vector *b_row = panel + (first_k + k) * SPARSE_VECTORS;
                    __asm__("" : "+r"(b_row)); /* Otherwise GCC computes each vector's address anew. */
                    UNROLL for (int v = 0; v < SPARSE_VECTORS; v++) sums[v] += a_row[k * a_stride] * b_row[v];
                }
                if (first_k + 64 == PANEL_DEPTH) NAME(store_sums)(p, row, SPARSE_VECTORS, LANES, sums);
                else UNROLL for (int v = 0; v < SPARSE_VECTORS; v++) saved[v] = sums[v];
            }
    }
}

/* Skip the zeros of A, and add the other terms in the order of multiply_panel.
 * Return the number of columns that are done: whole panels, up to the first one where 0 * B is NaN. */
FUNCTION static ptrdiff_t NAME(multiply_sparse)(product block) {
    _Alignas(64) vector copy[PANEL_DEPTH * SPARSE_VECTORS];
    nonzero_masks masks;
    NAME(find_nonzeros)(masks, block);
    ptrdiff_t column = 0;
    for (; column + SPARSE_COLUMNS <= block.columns; column += SPARSE_COLUMNS) {
        const product p = slice_product(block, 0, column);
        int is_packed = p.b.column_stride == 1 && p.b.row_stride == SPARSE_COLUMNS &&
                        (uintptr_t)p.b.data % sizeof(vector) == 0;
        if (!is_packed) NAME(pack_panel)((float *)copy, SPARSE_COLUMNS, p.b, p.depth, SPARSE_COLUMNS);
        const vector *panel = is_packed ? (const vector *)p.b.data : copy;
        if (!NAME(is_finite)(panel, p.depth * SPARSE_VECTORS)) break;
        if (p.a.column_stride == 1) NAME(multiply_nonzeros)(&p, 1, masks, panel);
        else NAME(multiply_nonzeros)(&p, p.a.column_stride, masks, panel);
    }
    return column;
}

FUNCTION static void NAME(multiply_block)(product block) {
    _Alignas(64) vector panel[PANEL_DEPTH * TILE_VECTORS];
    int is_sparse = block.columns >= SPARSE_COLUMNS && MIN(block.rows, block.depth) >= MIN_SPARSE_SIDE &&
                    estimate_density(block) <= MAX_SPARSE_DENSITY;
    ptrdiff_t column = is_sparse ? NAME(multiply_sparse)(block) : 0;
    for (; column < block.columns; column += PANEL_COLUMNS) {
        const product p = slice_product(block, 0, column);
        int columns = MIN(PANEL_COLUMNS, p.columns), vector_count = (columns + LANES - 1) / LANES;
        int last_lanes = columns - (vector_count - 1) * LANES;
        NAME(pack_panel)((float *)panel, vector_count * LANES, p.b, p.depth, columns);
        if (columns == PANEL_COLUMNS) NAME(multiply_panel)(6, TILE_VECTORS, LANES, &p, panel);
        else if (vector_count == TILE_VECTORS) NAME(multiply_panel)(6, TILE_VECTORS, last_lanes, &p, panel);
#if TILE_VECTORS == 4
        else if (vector_count == 3) NAME(multiply_panel)(MAX_TILE_ROWS, 3, last_lanes, &p, panel);
        else if (vector_count == 2) NAME(multiply_panel)(MAX_TILE_ROWS, 2, last_lanes, &p, panel);
#endif
        else NAME(multiply_panel)(MAX_TILE_ROWS, 1, last_lanes, &p, panel);
    }
}

#undef FUNCTION
#undef PANEL_COLUMNS
#undef SPARSE_COLUMNS
#undef vector
#undef TARGET
#undef LANES
#undef TILE_VECTORS
#undef LOAD_MASKED
#undef STORE_MASKED
#undef NONZERO_LANES
#undef LOAD_QUADS
#undef INTRINSIC
#undef APPLY_GATE
#undef NAME
