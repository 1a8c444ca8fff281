/* The conversions of quantization.py for a CPU, with the same bits and one pass over main memory. */

#include <float.h>
#include <math.h>
#include <stdint.h>
#include <string.h>

#if defined(__x86_64__) && defined(__GLIBC__)
#define VECTORIZED __attribute__((target_clones("avx2", "default")))
#else
#define VECTORIZED
#endif
#define INLINE static inline __attribute__((always_inline))
#define MAX(a, b) ((a) > (b) ? (a) : (b))
#define MIN(a, b) ((a) < (b) ? (a) : (b))

typedef struct {
    float scale;
    int zero_point, max_code;
} code_range;

/* Round half to even: the sum has no fractional bits. Unlike lrintf, this vectorizes. */
INLINE int round_value(float value) { return (int)((value + 0x1.8p23f) - 0x1.8p23f); }

INLINE int encode_value(float value, code_range range) {
    int code = round_value(value / range.scale) + range.zero_point;
    return MIN(MAX(code, 0), range.max_code);
}

INLINE float decode_value(int code, code_range range) { return (code - range.zero_point) * range.scale; }

/* As integers, the floats of each sign are ordered by magnitude, and NaN is the largest. */
INLINE code_range measure_range(const float *values, int64_t count, int max_code) {
    int32_t high_bits = 0;
    uint32_t low_bits = 1u << 31;
    for (int64_t i = 0; i < count; i++) {
        uint32_t bits;
        memcpy(&bits, values + i, sizeof bits);
        high_bits = MAX(high_bits, (int32_t)bits);
        low_bits = MAX(low_bits, bits);
    }
    float high, low;
    memcpy(&high, &high_bits, sizeof high);
    memcpy(&low, &low_bits, sizeof low);
    float scale = MAX(FLT_MIN, high / max_code - low / max_code);
    return (code_range){scale, isfinite(scale) ? round_value(-low / scale) : 0, max_code};
}

/* In both functions, `start` and `stop` are indices of the row. At an odd one, two channels share a byte. */
INLINE void encode_nibbles(const float *restrict values, uint8_t *restrict codes, int64_t start, int64_t stop,
                           code_range range) {
    if (start % 2) codes[start / 2] |= encode_value(values[start], range) << 4;
    for (int64_t i = (start + 1) / 2; i < stop / 2; i++)
        codes[i] = encode_value(values[2 * i], range) | encode_value(values[2 * i + 1], range) << 4;
    if (stop % 2) codes[stop / 2] = encode_value(values[stop - 1], range);
}

INLINE void decode_nibbles(float *restrict values, const uint8_t *restrict codes, int64_t start, int64_t stop,
                           code_range range) {
    if (start % 2) values[start] = decode_value(codes[start / 2] >> 4, range);
    for (int64_t i = (start + 1) / 2; i < stop / 2; i++) {
        values[2 * i] = decode_value(codes[i] & 15, range);
        values[2 * i + 1] = decode_value(codes[i] >> 4, range);
    }
    if (stop % 2) values[stop - 1] = decode_value(codes[stop / 2] & 15, range);
}

/* `data` must be zeroed: a channel with a non-finite scale gets no codes. */
VECTORIZED void quantize_rows(const float *restrict values, uint8_t *restrict data, int64_t row_count,
                              int64_t row_bytes, int64_t channel_count, int64_t channel_size, int64_t bits) {
    for (; row_count > 0; row_count--, values += channel_count * channel_size, data += row_bytes)
        for (int64_t channel = 0; channel < channel_count; channel++) {
            int64_t start = channel * channel_size, stop = start + channel_size;
            uint8_t *codes = data + 5 * channel_count;
            code_range range = measure_range(values + start, channel_size, (1 << bits) - 1);
            memcpy(data + 4 * channel, &range.scale, sizeof range.scale);
            data[4 * channel_count + channel] = range.zero_point;
            if (!isfinite(range.scale)) continue;
            if (bits == 4)
                encode_nibbles(values, codes, start, stop, range);
            else
                for (int64_t i = start; i < stop; i++) codes[i] = encode_value(values[i], range);
        }
}

VECTORIZED void dequantize_rows(float *restrict values, const uint8_t *restrict data, int64_t row_count,
                                int64_t row_bytes, int64_t channel_count, int64_t channel_size, int64_t bits) {
    for (; row_count > 0; row_count--, values += channel_count * channel_size, data += row_bytes)
        for (int64_t channel = 0; channel < channel_count; channel++) {
            int64_t start = channel * channel_size, stop = start + channel_size;
            const uint8_t *codes = data + 5 * channel_count;
            code_range range = {.zero_point = data[4 * channel_count + channel]};
            memcpy(&range.scale, data + 4 * channel, sizeof range.scale);
            if (bits == 4)
                decode_nibbles(values, codes, start, stop, range);
            else
                for (int64_t i = start; i < stop; i++) values[i] = decode_value(codes[i], range);
        }
}
