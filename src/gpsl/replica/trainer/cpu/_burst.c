/* Runs consecutive steps of a replayed program, each with its copies and its Adam step. See native_burst.py.
 *
 * Any thread may run any tile, and the caller runs those that no helper thread has begun. So a sleeping or
 * starved helper changes only the time.
 */

#define _GNU_SOURCE
#include <immintrin.h>
#include <linux/futex.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#include "_instructions.h"

enum { MAX_TILES = 4, SPIN_NS = 2000000, POPULATE_WRITE = 23 };
enum { IDLE, OFFERED, RUNNING, SLEEPING };

typedef struct {
    const instruction *instructions;
    ptrdiff_t count;
} table;

typedef struct {
    /* The replay's buffers. `input_gradient` has the size of `inputs`, or is null. */
    char *inputs, *labels;
    const char *input_gradient;
    const float *loss;
    ptrdiff_t input_bytes, label_bytes, tile_count;
    const table *tables; /* The instructions before the tiles, those after them, and those of each tile. */
    /* The next step's values in the window. */
    const char *next_rows, *next_labels;
    char *next_gradients;
} burst;

/* Helper i is offered tile i. Only the caller sets OFFERED, and only one thread leaves that state. */
static struct helper {
    _Alignas(128) atomic_int state;
    int is_started, has_failed;
    unsigned control_register; /* Whether subnormal numbers are flushed is a setting of each thread. */
    const burst *burst;
} helpers[MAX_TILES];
static pthread_mutex_t helpers_lock = PTHREAD_MUTEX_INITIALIZER;

/* Return 1 if an instruction refuses its operands. */
static int run_table(table t) { return run_instructions(t.instructions, t.count) < t.count; }

/* A tile's gradients may overwrite its own rows of the window, and no others. */
static int run_tile(const burst *b, ptrdiff_t index) {
    ptrdiff_t byte_count = b->input_bytes / b->tile_count, offset = index * byte_count;
    memcpy(b->inputs + offset, b->next_rows + offset, byte_count);
    if (run_table(b->tables[2 + index])) return 1;
    if (b->input_gradient) memcpy(b->next_gradients + offset, b->input_gradient + offset, byte_count);
    return 0;
}

static int64_t read_time_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000ll + now.tv_nsec;
}

static int change_state(struct helper *helper, int old_state, int new_state) {
    return atomic_load(&helper->state) == old_state &&
           atomic_compare_exchange_strong(&helper->state, &old_state, new_state);
}

static void *serve_tiles(void *argument) {
    struct helper *helper = argument;
    for (int64_t deadline = 0;; _mm_pause()) {
        if (change_state(helper, OFFERED, RUNNING)) {
            _mm_setcsr(helper->control_register);
            helper->has_failed = run_tile(helper->burst, helper - helpers);
            atomic_store(&helper->state, IDLE);
            deadline = read_time_ns() + SPIN_NS;
        } else if (read_time_ns() > deadline && change_state(helper, IDLE, SLEEPING)) {
            while (atomic_load(&helper->state) == SLEEPING)
                syscall(SYS_futex, &helper->state, FUTEX_WAIT_PRIVATE, SLEEPING, NULL);
            deadline = read_time_ns() + SPIN_NS;
        }
    }
    return NULL;
}

static void start_helper(struct helper *helper) {
    sigset_t all_signals, previous_signals;
    pthread_t thread;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
    if (!pthread_create(&thread, NULL, serve_tiles, helper)) pthread_detach(thread);
    pthread_sigmask(SIG_SETMASK, &previous_signals, NULL);
    helper->is_started = 1;
}

static int run_tiles(const burst *b) {
    struct helper *end = helpers + b->tile_count;
    for (struct helper *helper = helpers + 1; helper < end; helper++) {
        helper->burst = b, helper->control_register = _mm_getcsr();
        if (atomic_exchange(&helper->state, OFFERED) == SLEEPING)
            syscall(SYS_futex, &helper->state, FUTEX_WAKE_PRIVATE, 1);
        if (!helper->is_started) start_helper(helper);
    }
    int has_failed = run_tile(b, 0);
    for (struct helper *helper = helpers + 1; helper < end; helper++)
        if (change_state(helper, OFFERED, IDLE)) helper->has_failed = run_tile(b, helper - helpers);
    for (struct helper *helper = helpers + 1; helper < end; helper++) {
        for (int64_t deadline = read_time_ns() + SPIN_NS; atomic_load(&helper->state) == RUNNING; _mm_pause())
            if (read_time_ns() > deadline) sched_yield(); /* The helper may be waiting for this core. */
        has_failed |= helper->has_failed;
    }
    return has_failed;
}

/* `groups` has `group_count` elements for each step. Return the first step that fails, or `step_count`. */
int run_burst(burst *b, const adam_group *groups, int group_count, float *losses, int step_count) {
    int step = 0;
    if (b->input_gradient) { /* One call maps the pages faster than a fault for each. It may fail. */
        uintptr_t padding = (uintptr_t)b->next_gradients % sysconf(_SC_PAGESIZE);
        madvise(b->next_gradients - padding, padding + step_count * b->input_bytes, POPULATE_WRITE);
    }
    pthread_mutex_lock(&helpers_lock);
    for (; step < step_count; step++) {
        memcpy(b->labels, b->next_labels, b->label_bytes);
        if (run_table(b->tables[0]) || run_tiles(b) || run_table(b->tables[1])) break;
        losses[step] = *b->loss;
        for (int index = 0; index < group_count; index++) step_adam(groups++);
        b->next_rows += b->input_bytes, b->next_gradients += b->input_bytes, b->next_labels += b->label_bytes;
    }
    pthread_mutex_unlock(&helpers_lock);
    return step;
}
