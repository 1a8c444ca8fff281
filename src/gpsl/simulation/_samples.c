/* SampleGenerator.generate_samples of samples.py, whose arithmetic is exact and so has the same result here. */

#include <stdint.h>

enum {
    INPUT_SIZE = 128,
    SIGNAL_SIZE = 16,
    CENTRES_PER_CLASS = 8,
    NOISE_WORDS = INPUT_SIZE / 4,
    INDEX_BITS = 37,
    LABEL_BITS = 40,
};

/* The generator's fields of the same names, one after the other. */
typedef struct {
    double noise_projection[INPUT_SIZE][SIGNAL_SIZE], signal_basis[SIGNAL_SIZE][INPUT_SIZE];
    float noise_values[1 << 16];
    uint64_t word_offsets[NOISE_WORDS + 1];
    double centres[][SIGNAL_SIZE];
} tables;

typedef double half_signal __attribute__((vector_size(SIGNAL_SIZE / 2 * 8), aligned(8), may_alias));

#if defined(__x86_64__) && defined(__GLIBC__)
__attribute__((target_clones("avx512f", "fma", "default")))
#endif
void generate_samples(const tables *t, const int64_t *label_thresholds, int64_t class_count, int64_t source,
                      int64_t count, const int64_t *indices, float *inputs, int64_t *labels) {
    for (int64_t row = 0; row < count; row++, inputs += INPUT_SIZE) {
        uint64_t counter = (indices[row] + ((uint64_t)source << INDEX_BITS)) * 64 * 0x9E3779B97F4A7C15u;
        uint64_t words[NOISE_WORDS + 1];
        double noise[INPUT_SIZE];
        for (int i = 0; i <= NOISE_WORDS; i++) {
            uint64_t word = counter + t->word_offsets[i];
            word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9u;
            word = (word ^ word >> 27) * 0x94D049BB133111EBu;
            words[i] = word ^ word >> 31;
        }
        for (int i = 0; i < NOISE_WORDS; i++)
            for (int part = 0; part < 4; part++)
                noise[4 * i + part] = t->noise_values[words[i] >> 16 * part & 0xFFFF];

        int64_t key = (words[NOISE_WORDS] & ((1ull << LABEL_BITS) - 1)) + (source << LABEL_BITS), label = 0;
        for (int64_t i = 0; i < class_count; i++) label += label_thresholds[source * class_count + i] <= key;
        labels[row] = label %= class_count;
        uint64_t centre = label * CENTRES_PER_CLASS + (words[NOISE_WORDS] >> LABEL_BITS) % CENTRES_PER_CLASS;

        half_signal sums[4][2] = {{{0}}};
        for (int i = 0; i < INPUT_SIZE; i += 4)
            for (int part = 0; part < 4; part++)
                for (int half = 0; half < 2; half++)
                    sums[part][half] += noise[i + part] * ((half_signal *)t->noise_projection[i + part])[half];
        double signal[SIGNAL_SIZE];
        for (int half = 0; half < 2; half++)
            ((half_signal *)signal)[half] = ((half_signal *)t->centres[centre])[half] - sums[0][half] -
                                            sums[1][half] - sums[2][half] - sums[3][half];
        for (int i = 0; i < INPUT_SIZE; i++) {
            double sum = 0;
            for (int j = 0; j < SIGNAL_SIZE; j++) sum += signal[j] * t->signal_basis[j][i];
            inputs[i] = noise[i] + sum;
        }
    }
}
