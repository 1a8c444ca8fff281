/* The functions of _instructions.c that _burst.c calls. */

#include <stddef.h>

typedef struct {
    int (*kernel)(const void *arguments);
    const void *arguments;
} instruction;

/* One parameter of Adam or AdamW. */
typedef struct {
    ptrdiff_t count;
    float *values, *gradient, *mean, *variance, *step;
} adam_parameter;

typedef struct {
    double rate, beta1, beta2, weight_decay, epsilon;
    int is_decoupled, parameter_count;
    const adam_parameter *parameters;
} adam_group;

int run_instructions(const instruction *instructions, int count);
void step_adam(const adam_group *group);
