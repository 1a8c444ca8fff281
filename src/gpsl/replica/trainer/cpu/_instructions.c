/* Runs consecutive operators of a replayed step in one call. instructions.py builds the instructions.
 *
 * Each kernel gives the bits of the PyTorch operator that it replaces, so it adds in that operator's order.
 * A kernel returns 0, or 1 for operands that PyTorch refuses.
 */

#include <immintrin.h>
#include <math.h>
#include <stdint.h>
#include <string.h>

#include "_instructions.h"
#include "_product.h"

#pragma GCC optimize("fp-contract=off")
#define KERNEL __attribute__((target("avx2,fma")))

enum {
    LANES = 8,
    MAX_SOFTMAX_COLUMNS = 32,
    CASCADE_BITS = 4,      /* A partial sum moves to the next level after 16 terms, for up to 65,536 rows. */
    SUM_LEVELS = 4,
    LOSS_LEVELS = 8,
    SUM_GROUP_VECTORS = 4, /* PyTorch sums that many vectors of columns at once, and the rest otherwise. */
};

/* All tensors are contiguous. `rows` and `columns` are the sizes of the largest one. */
typedef struct {
    ptrdiff_t rows, columns;
    int64_t ignored_label;
    const int64_t *labels;
    const float *input, *gradient;
    float *total_weight, *output;
} operands;

/* instructions.py sets these to the functions of PyTorch's vector library, SLEEF. */
__m256 (*compute_exp)(__m256), (*compute_log)(__m256);
int torch_lane_count; /* It also sets this, to the floats in a vector of PyTorch's kernels. */

/* Return the index of the first instruction that fails, or `count`. */
int run_instructions(const instruction *instructions, int count) {
    int index = 0;
    while (index < count && !instructions[index].kernel(instructions[index].arguments)) index++;
    return index;
}

int multiply_matrices(const product *p) {
    compute_product(*p);
    return 0;
}

int fill_one(const operands *o) {
    *o->output = 1;
    return 0;
}

KERNEL INLINE __m256i select_lanes(ptrdiff_t count) {
    return _mm256_cmpgt_epi32(_mm256_set1_epi32(count), _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7));
}

/* Sum `count` terms of SUM_GROUP_VECTORS vectors. Vector v of term i is at i * term_stride + v * stride. */
KERNEL INLINE void sum_cascade(__m256 *totals, const float *input, ptrdiff_t count, ptrdiff_t term_stride,
                               ptrdiff_t stride, __m256i lanes) {
#define FOR_EACH_VECTOR UNROLL for (int v = 0; v < SUM_GROUP_VECTORS; v++)
    __m256 sums[SUM_LEVELS][SUM_GROUP_VECTORS] = {0};
    for (ptrdiff_t start = 0, stop; start < count; start = stop) {
        stop = MIN(start + (1 << CASCADE_BITS), count);
        for (ptrdiff_t i = start; i < stop; i++)
            FOR_EACH_VECTOR sums[0][v] += _mm256_maskload_ps(input + i * term_stride + v * stride, lanes);
        UNROLL for (int level = 1; level < SUM_LEVELS; level++) {
            if (stop % (1 << level * CASCADE_BITS)) break;
            FOR_EACH_VECTOR sums[level][v] += sums[level - 1][v], sums[level - 1][v] = (__m256){0};
        }
    }
    FOR_EACH_VECTOR totals[v] = sums[0][v] + sums[1][v] + sums[2][v] + sums[3][v];
#undef FOR_EACH_VECTOR
}

/* aten.sum over dimension 0, for at least LANES columns. */
KERNEL int sum_rows(const operands *o) {
    __m256 totals[SUM_GROUP_VECTORS];
    ptrdiff_t column = 0, columns = o->columns, group_count = o->rows / SUM_GROUP_VECTORS;
    for (; column + SUM_GROUP_VECTORS * LANES <= columns; column += SUM_GROUP_VECTORS * LANES) {
        sum_cascade(totals, o->input + column, o->rows, columns, LANES, select_lanes(LANES));
        memcpy(o->output + column, totals, sizeof totals);
    }
    for (; column < columns; column += LANES) {
        __m256i lanes = select_lanes(columns - column);
        sum_cascade(totals, o->input + column, group_count, SUM_GROUP_VECTORS * columns, columns, lanes);
        for (ptrdiff_t row = group_count * SUM_GROUP_VECTORS; row < o->rows; row++)
            totals[0] += _mm256_maskload_ps(o->input + row * columns + column, lanes);
        _mm256_maskstore_ps(o->output + column, lanes, totals[0] + totals[1] + totals[2] + totals[3]);
    }
    return 0;
}

/* The first level of sum_rows, for a multiple of 64 rows. sum_rows of the result completes the sum. */
KERNEL int sum_row_groups(const operands *o) {
    __m256 totals[SUM_GROUP_VECTORS];
    ptrdiff_t column = 0, columns = o->columns, term_count = 1 << CASCADE_BITS;
    for (; column + SUM_GROUP_VECTORS * LANES <= columns; column += SUM_GROUP_VECTORS * LANES)
        for (ptrdiff_t group = 0; group < o->rows / term_count; group++) {
            const float *input = o->input + group * term_count * columns + column;
            sum_cascade(totals, input, term_count, columns, LANES, select_lanes(LANES));
            memcpy(o->output + group * columns + column, totals, sizeof totals);
        }
    for (; column < columns; column += LANES)
        for (ptrdiff_t group = 0; group < o->rows / term_count; group += SUM_GROUP_VECTORS) {
            __m256i lanes = select_lanes(columns - column);
            const float *input = o->input + group * term_count * columns + column;
            sum_cascade(totals, input, term_count, SUM_GROUP_VECTORS * columns, columns, lanes);
            for (int v = 0; v < SUM_GROUP_VECTORS; v++)
                _mm256_maskstore_ps(o->output + (group + v) * columns + column, lanes, totals[v]);
        }
    return 0;
}

/* Add each row of the input to the output, in order. */
KERNEL int accumulate_rows(const operands *o) {
    for (ptrdiff_t row = 0; row < o->rows; row++) {
        const float *restrict input = o->input + row * o->columns;
        float *restrict output = o->output;
        for (ptrdiff_t i = 0, count = o->columns; i < count; i++) output[i] += input[i];
    }
    return 0;
}

/* Load up to LANES rows from `first_row` on, with one vector for each column. The last row is repeated. */
KERNEL INLINE void load_columns(__m256 *vectors, const float *input, const operands *o, ptrdiff_t first_row) {
    const float *rows[LANES];
    UNROLL for (int i = 0; i < LANES; i++) rows[i] = input + MIN(first_row + i, o->rows - 1) * o->columns;
    for (ptrdiff_t c = 0; c < o->columns; c++)
        vectors[c] = _mm256_setr_ps(rows[0][c], rows[1][c], rows[2][c], rows[3][c], rows[4][c], rows[5][c],
                                    rows[6][c], rows[7][c]);
}

/* Sum `values` in place. PyTorch adds a row's vectors, and then halves their lanes until one is left. */
KERNEL INLINE __m256 sum_columns(__m256 *values, ptrdiff_t count) {
    ptrdiff_t lane_count = count < torch_lane_count ? 1 : torch_lane_count;
    for (ptrdiff_t c = lane_count; c < count; c++) values[c & (lane_count - 1)] += values[c];
    for (ptrdiff_t half = lane_count / 2; half; half /= 2)
        for (ptrdiff_t c = 0; c < half; c++) values[c] += values[c + half];
    return values[0];
}

/* aten._log_softmax, for rows of up to MAX_SOFTMAX_COLUMNS values. */
KERNEL int compute_log_softmax(const operands *o) {
    __m256 values[MAX_SOFTMAX_COLUMNS];
    for (ptrdiff_t first_row = 0; first_row < o->rows; first_row += LANES) {
        load_columns(values, o->input, o, first_row);
        __m256 maxima = values[0];
        for (ptrdiff_t c = 1; c < o->columns; c++) maxima = _mm256_max_ps(maxima, values[c]);
        for (ptrdiff_t c = 0; c < o->columns; c++) values[c] = compute_exp(values[c] - maxima);
        __m256 logarithms = compute_log(sum_columns(values, o->columns));
        for (ptrdiff_t i = 0; i < MIN(LANES, o->rows - first_row); i++)
            for (ptrdiff_t c = 0; c < o->columns; c += LANES) {
                ptrdiff_t offset = (first_row + i) * o->columns + c;
                __m256i lanes = select_lanes(o->columns - c);
                __m256 result = _mm256_maskload_ps(o->input + offset, lanes) - maxima[i] - logarithms[i];
                _mm256_maskstore_ps(o->output + offset, lanes, result);
            }
    }
    return 0;
}

/* aten._log_softmax_backward_data for such rows. `input` is the result of the forward pass. */
KERNEL int compute_log_softmax_gradient(const operands *o) {
    __m256 gradients[MAX_SOFTMAX_COLUMNS];
    for (ptrdiff_t first_row = 0; first_row < o->rows; first_row += LANES) {
        load_columns(gradients, o->gradient, o, first_row);
        __m256 sums = sum_columns(gradients, o->columns);
        for (ptrdiff_t i = 0; i < MIN(LANES, o->rows - first_row); i++)
            for (ptrdiff_t c = 0; c < o->columns; c += LANES) {
                ptrdiff_t offset = (first_row + i) * o->columns + c;
                __m256i lanes = select_lanes(o->columns - c);
                __m256 probabilities = compute_exp(_mm256_maskload_ps(o->input + offset, lanes));
                __m256 gradient = _mm256_maskload_ps(o->gradient + offset, lanes);
                __m256 result = _mm256_fnmadd_ps(probabilities, _mm256_set1_ps(sums[i]), gradient);
                _mm256_maskstore_ps(o->output + offset, lanes, result);
            }
    }
    return 0;
}

/* aten.nll_loss_forward with the mean as its reduction, and without class weights. */
int compute_mean_nll_loss(const operands *o) {
    float sums[LOSS_LEVELS] = {0}, total = 0;
    ptrdiff_t used_count = 0;
    for (ptrdiff_t row = 0; row < o->rows; row++) {
        int64_t label = o->labels[row];
        if (label == o->ignored_label) continue;
        if (label < 0 || label >= o->columns) return 1;
        used_count++;
        sums[0] -= o->input[row * o->columns + label];
        for (int level = 1; level < LOSS_LEVELS && row % (1 << level * CASCADE_BITS) == 0; level++)
            sums[level] += sums[level - 1], sums[level - 1] = 0;
    }
    for (int level = 0; level < LOSS_LEVELS; level++) total += sums[level];
    *o->total_weight = used_count;
    *o->output = total / *o->total_weight;
    return 0;
}

/* aten.nll_loss_backward for the same. */
int compute_mean_nll_loss_gradient(const operands *o) {
    float gradient = -(*o->gradient / *o->total_weight);
    memset(o->output, 0, o->rows * o->columns * sizeof(float));
    for (ptrdiff_t row = 0; row < o->rows; row++) {
        int64_t label = o->labels[row];
        if (label == o->ignored_label) continue;
        if (label < 0 || label >= o->columns) return 1;
        o->output[row * o->columns + label] = gradient;
    }
    return 0;
}

/* The total weight of compute_mean_nll_loss alone. */
int count_labels(const operands *o) {
    ptrdiff_t used_count = 0;
    for (ptrdiff_t row = 0; row < o->rows; row++) used_count += o->labels[row] != o->ignored_label;
    *o->total_weight = used_count;
    return 0;
}

/* Copy values for another core, past the caches. An ordinary store to a line that a core on another die has
 * read waits for its invalidation, which takes 15 times as long. */
KERNEL int stream_rows(const operands *o) {
    ptrdiff_t i = 0, count = o->rows * o->columns;
    for (; i < count && (uintptr_t)(o->output + i) % sizeof(__m256); i++) o->output[i] = o->input[i];
    for (; i + LANES <= count; i += LANES) _mm256_stream_ps(o->output + i, _mm256_loadu_ps(o->input + i));
    for (; i < count; i++) o->output[i] = o->input[i];
    _mm_sfence();
    return 0;
}

/* aten._fused_adam_ or aten._fused_adamw_ for beta1 > 0.5, after adding 1 to the step counts. */
KERNEL INLINE void update_parameters(const adam_group *group) {
    const float mean_weight = 1 - group->beta1, beta2 = group->beta2, weight_decay = group->weight_decay;
    const float variance_weight = 1 - group->beta2, epsilon = group->epsilon;
    const float decay_factor = group->is_decoupled ? 1 - group->rate * group->weight_decay : 1;
    const int has_penalty = !group->is_decoupled && group->weight_decay != 0;
    for (int index = 0; index < group->parameter_count; index++) {
        const adam_parameter p = group->parameters[index];
        double step = ++*p.step;
        float step_size = group->rate / (1 - pow(group->beta1, step));
        float correction = sqrt(1 - pow(group->beta2, step));
        ptrdiff_t vector_stop = p.count - p.count % LANES;
#define UPDATE_VALUES(start, stop, new_variance)                                                     \
    _Pragma("GCC ivdep") for (ptrdiff_t i = start; i < stop; i++) {                                  \
        float gradient = has_penalty ? fmaf(p.values[i], weight_decay, p.gradient[i]) : p.gradient[i]; \
        float mean = p.mean[i] = fmaf(mean_weight, gradient - p.mean[i], p.mean[i]);                 \
        float variance = p.variance[i] = new_variance;                                               \
        p.values[i] = p.values[i] * decay_factor - step_size * mean / (sqrtf(variance) / correction + epsilon); \
    }
        /* PyTorch's scalar loop for the last values fuses the other multiplication. */
        UPDATE_VALUES(0, vector_stop, fmaf(variance_weight * gradient, gradient, p.variance[i] * beta2))
        UPDATE_VALUES(vector_stop, p.count, fmaf(p.variance[i], beta2, variance_weight * gradient * gradient))
#undef UPDATE_VALUES
    }
}

/* The divisions bound the loop, and take as long for a vector of twice the width. */
__attribute__((target("avx2,fma,avx512f,prefer-vector-width=512"))) static void step_wide_adam(
    const adam_group *group) {
    update_parameters(group);
}

KERNEL void step_adam(const adam_group *group) {
    if (vector_bits == 512) step_wide_adam(group);
    else update_parameters(group);
}
