// Times hits through libporthold, and pread from the kernel's page cache, with 512 processes attached.
// The first ACTIVE_COUNT of them read at once. See `run`.

#define _GNU_SOURCE

#include <err.h>
#include <inttypes.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include <porthold.h>

#define PROCESS_COUNT 512
#define PAGE_COUNT 131072
#define CASE_COUNT 4

static const struct {
    const char *name;
    uint64_t page_count;
    size_t length;
    uint64_t read_count_divisor;
    bool uses_pread;
} cases[CASE_COUNT] = {
    {"c hot-slice", 256, 120, 1, false},
    {"c slice", PAGE_COUNT, 120, 1, false},
    {"c page", PAGE_COUNT, PORTHOLD_PAGE_SIZE, 8, false},
    {"pread page", PAGE_COUNT, PORTHOLD_PAGE_SIZE, 8, true},
};

static struct {
    pthread_barrier_t all_processes;
    pthread_barrier_t active_processes;
    _Atomic uint64_t cpu_ns[CASE_COUNT];
    _Atomic uint64_t checksums[CASE_COUNT];
} *shared;

static porthold_reader *reader;
static uint64_t snapshot;
static int file;
static _Alignas(64) char buffer[PORTHOLD_PAGE_SIZE];

static void check_status(porthold_status status) {
    if (status != PORTHOLD_OK) {
        errx(1, "%s", porthold_get_error_message());
    }
}

static uint64_t read_cpu_ns(void) {
    struct timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1000000000ull + time.tv_nsec;
}

static uint64_t count_misses(void) {
    porthold_statistics statistics;
    check_status(porthold_get_statistics(reader, &statistics));
    return statistics.miss_count;
}

static void run_case(int index, uint64_t state, uint64_t read_count) {
    size_t length = cases[index].length;
    uint64_t checksum = 0;
    uint64_t miss_count = count_misses();
    pthread_barrier_wait(&shared->active_processes);
    uint64_t start_ns = read_cpu_ns();
    for (uint64_t count = read_count / cases[index].read_count_divisor; count > 0; count--) {
        state = state * 6364136223846793005ull + 1;
        uint64_t page = (state >> 32) * cases[index].page_count >> 32;
        if (!cases[index].uses_pread) {
            check_status(porthold_read_page(reader, snapshot, page, 0, buffer, length, NULL));
        } else if (pread(file, buffer, length, page * PORTHOLD_PAGE_SIZE) != (ssize_t)length) {
            err(1, "pread");
        }
        uint64_t word;
        memcpy(&word, buffer + length - sizeof word, sizeof word);
        checksum += word;
    }
    shared->cpu_ns[index] += read_cpu_ns() - start_ns;
    shared->checksums[index] += checksum;
    if (count_misses() != miss_count) {
        errx(1, "%s had %" PRIu64 " misses", cases[index].name, count_misses() - miss_count);
    }
}

static void run_process(int process_index, bool is_active, uint64_t read_count) {
    // It opens the process's own connection and file, and fills its page tables.
    char path[64];
    snprintf(path, sizeof path, "/proc/self/fd/%d", file);
    file = fileno(fopen(path, "r"));
    check_status(porthold_take_snapshot(reader, NULL, PORTHOLD_LATEST, 0, &snapshot));
    for (uint64_t page = 0; page < PAGE_COUNT; page += is_active ? 1 : 256) {
        check_status(porthold_read_page(reader, snapshot, page, 4090, buffer, 12, NULL));
    }
    pthread_barrier_wait(&shared->all_processes);
    for (int index = 0; is_active && index < CASE_COUNT; index++) {
        run_case(index, process_index, read_count);
    }
    pthread_barrier_wait(&shared->all_processes);
}

int main(int argument_count, char **arguments) {
    if (argument_count != 4) {
        errx(2, "usage: hits CLUSTER_PATH ACTIVE_COUNT READ_COUNT");
    }
    int active_count = atoi(arguments[2]);
    uint64_t read_count = strtoull(arguments[3], NULL, 10);
    porthold_options options = {.timeout_ms = 60000};
    check_status(porthold_attach(arguments[1], "primary", &options, &reader));
    check_status(porthold_take_snapshot(reader, NULL, PORTHOLD_LATEST, 0, &snapshot));
    file = fileno(tmpfile());
    for (uint64_t page = 0; page < PAGE_COUNT; page++) {
        check_status(porthold_read_page(reader, snapshot, page, 0, buffer, sizeof buffer, NULL));
        if (write(file, buffer, sizeof buffer) != sizeof buffer) {
            err(1, "write");
        }
    }
    fsync(file);

    shared = mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    pthread_barrierattr_t attributes;
    pthread_barrierattr_init(&attributes);
    pthread_barrierattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
    pthread_barrier_init(&shared->all_processes, &attributes, PROCESS_COUNT);
    pthread_barrier_init(&shared->active_processes, &attributes, active_count);
    for (int index = 0; index < PROCESS_COUNT; index++) {
        pid_t child = fork();
        if (child < 0) {
            err(1, "fork");
        }
        if (child == 0) {
            prctl(PR_SET_PDEATHSIG, SIGKILL);
            run_process(index, index < active_count, read_count);
            _exit(0);
        }
    }
    for (int status; wait(&status) > 0;) {
        if (status != 0) {
            errx(1, "a process failed");
        }
    }
    for (int index = 0; index < CASE_COUNT; index++) {
        double total_count = (double)active_count * (read_count / cases[index].read_count_divisor);
        printf("%s %.1f %" PRIx64 "\n", cases[index].name, shared->cpu_ns[index] / total_count,
               (uint64_t)shared->checksums[index]);
    }
}
