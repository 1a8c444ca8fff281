/* `_write_words` of fixed_point.py in one call, without its temporary arrays. */

#include <Python.h>
#include <math.h>
#include <stdint.h>
#include <string.h>

#define UNIT_COUNT 37
#define DRAW_COUNT (1 + 3 * UNIT_COUNT)
#define NOISE_DEVIATION 2.0
#define MAX_NOISE 16
#define DITHER_FRACTION 0x1p-16
#define INLINE static inline __attribute__((always_inline))

INLINE uint32_t read_bits(const char *values, Py_ssize_t index) {
    uint32_t bits;
    memcpy(&bits, values + 4 * index, sizeof bits);
    return bits;
}

INLINE double decode_float(uint32_t bits) {
    float value;
    memcpy(&value, &bits, sizeof value);
    return value;
}

INLINE double read_uniform(const char *random, int index) {
    uint64_t bits;
    memcpy(&bits, random + 8 * index, sizeof bits);
    return (int64_t)(bits >> 11) * 0x1p-53;
}

/* On a little-endian machine, the first bytes of `word` are its value modulo the word size. */
INLINE uint64_t write_word(char *words, Py_ssize_t index, uint64_t word, int word_bytes) {
    memcpy(words + index * word_bytes, &word, word_bytes);
    return word;
}

/* As integers, floats without their signs are ordered by magnitude, and NaN is the largest. */
static double measure_magnitude(const char *values, Py_ssize_t count) {
    int32_t max_bits = 0;
    for (Py_ssize_t i = 0; i < count; i++) max_bits = Py_MAX(max_bits, (int32_t)(read_bits(values, i) << 1 >> 1));
    return decode_float(max_bits);
}

/* This function and the next return the sum of their words. */
INLINE uint64_t write_values(const char *values, char *words, Py_ssize_t count, double unit, double magnitude,
                             int word_bytes) {
    double scale = 1 / unit, modulus = ldexp(1, 8 * word_bytes);
    int may_wrap = magnitude / unit >= modulus / 4;
    uint64_t sum = 0;
    for (Py_ssize_t i = 0; i < count; i++) {
        double value = decode_float(read_bits(values, i)) * scale;
        if (may_wrap) value = remainder(rint(value), modulus);
        sum += write_word(words, i, llrint(value == modulus / 2 ? -value : value), word_bytes);
    }
    return sum;
}

static uint64_t write_bounds(const char *random, char *words, double magnitude, int word_bytes) {
    double scaled = magnitude * (1 + DITHER_FRACTION * read_uniform(random, 0)) * 0x1p172;
    uint64_t sum = 0;
    for (int i = 0; i < UNIT_COUNT; i++, scaled *= 0x1p-8) {
        double value = scaled * DITHER_FRACTION < 0x1p32 ? scaled : 0x1p32 * read_uniform(random, 1 + i);
        double radius = NOISE_DEVIATION * sqrt(-2 * log(1 - read_uniform(random, 1 + UNIT_COUNT + i)));
        double noise = radius * cos(2 * M_PI * read_uniform(random, 1 + 2 * UNIT_COUNT + i));
        uint32_t word = llrint(value + Py_MIN(Py_MAX(noise, 1.0 - MAX_NOISE), MAX_NOISE - 1.0));
        sum += write_word(words, i, (uint64_t)word << (8 * word_bytes - 32), word_bytes);
    }
    return sum;
}

static PyObject *write_tensors(Py_buffer *values, Py_buffer *words, PyObject *sizes, PyObject *units,
                               Py_buffer *random) {
    Py_ssize_t tensor_count = PyTuple_GET_SIZE(sizes), value_count = values->len / 4, start = 0;
    Py_ssize_t word_count = value_count + tensor_count * (UNIT_COUNT + 1) + 2;
    int word_bytes = words->len == 8 * word_count ? 8 : 4;
    if (words->len != word_bytes * word_count || random->len != 8 * DRAW_COUNT * tensor_count ||
        PyList_GET_SIZE(units) != tensor_count)
        return PyErr_Format(PyExc_ValueError, "words, units or random_bytes do not match tensor_sizes");
    uint64_t sum = 0;
    for (Py_ssize_t tensor = 0; tensor < tensor_count; tensor++) {
        Py_ssize_t count = PyLong_AsSsize_t(PyTuple_GET_ITEM(sizes, tensor));
        double unit = PyFloat_AsDouble(PyList_GET_ITEM(units, tensor));
        if (PyErr_Occurred() || count < 0 || count > value_count - start)
            return PyErr_Format(PyExc_ValueError, "values do not match tensor_sizes");
        const char *source = (char *)values->buf + 4 * start;
        char *target = (char *)words->buf + word_bytes * start;
        char *bounds = (char *)words->buf + word_bytes * (value_count + tensor * (UNIT_COUNT + 1));
        double magnitude = measure_magnitude(source, count);
        if (!isfinite(magnitude)) Py_RETURN_FALSE;
        sum += word_bytes == 8 ? write_values(source, target, count, unit, magnitude, 8)
                               : write_values(source, target, count, unit, magnitude, 4);
        sum += write_bounds((char *)random->buf + 8 * DRAW_COUNT * tensor, bounds, magnitude, word_bytes);
        sum += write_word(bounds, UNIT_COUNT, magnitude || (count && !read_bits(source, 0)), word_bytes);
        start += count;
    }
    write_word(words->buf, word_count - 2, -sum, word_bytes);
    Py_RETURN_TRUE;
}

static PyObject *write_words(PyObject *module, PyObject *arguments) {
    Py_buffer values, words, random;
    PyObject *sizes, *units;
    if (!PyArg_ParseTuple(arguments, "y*w*O!O!y*", &values, &words, &PyTuple_Type, &sizes, &PyList_Type, &units,
                          &random))
        return NULL;
    PyObject *result = write_tensors(&values, &words, sizes, units, &random);
    PyBuffer_Release(&values);
    PyBuffer_Release(&words);
    PyBuffer_Release(&random);
    return result;
}

static PyMethodDef methods[] = {{"write_words", write_words, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_fixed_point", NULL, 0, methods};

PyMODINIT_FUNC PyInit__fixed_point(void) { return PyModule_Create(&definition); }
