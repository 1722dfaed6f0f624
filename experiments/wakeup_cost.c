// Measures what waking one of 64 sleeping processes through a Unix socket costs the sender, and how long
// the process takes to run. See journal/design/write-lock.md.
//
//     cc -O2 experiments/wakeup_cost.c -o wakeup_cost && ./wakeup_cost

#include <err.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { PROCESS_COUNT = 64, WAKEUP_COUNT = 6400, WORK_NS = 40000, INTERVAL_NS = 60000 };

struct samples {
    long sent_at_ns[WAKEUP_COUNT], send_ns[WAKEUP_COUNT], latency_ns[WAKEUP_COUNT];
};

static long get_time_ns(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000L + time.tv_nsec;
}

static int compare_longs(const void *first, const void *second) {
    return (*(const long *)first > *(const long *)second) - (*(const long *)first < *(const long *)second);
}

static void print_percentiles(const char *name, long *values_ns) {
    qsort(values_ns, WAKEUP_COUNT, sizeof *values_ns, compare_longs);
    printf("%s p50=%ld p99=%ld\n", name, values_ns[WAKEUP_COUNT / 2] / 1000, values_ns[WAKEUP_COUNT * 99 / 100] / 1000);
}

static void run_sleeper(struct samples *samples, int first_index, int descriptor) {
    for (int index = first_index; index < WAKEUP_COUNT; index += PROCESS_COUNT) {
        char byte;
        poll(&(struct pollfd){.fd = descriptor, .events = POLLIN}, 1, -1);
        if (read(descriptor, &byte, 1) != 1) err(1, "read");
        long woken_at_ns = get_time_ns();
        samples->latency_ns[index] = woken_at_ns - samples->sent_at_ns[index];
        while (get_time_ns() - woken_at_ns < WORK_NS) {}
    }
    exit(0);
}

int main(void) {
    struct samples *samples = mmap(NULL, sizeof *samples, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (samples == MAP_FAILED) err(1, "mmap");
    int sockets[PROCESS_COUNT][2];
    for (int index = 0; index < PROCESS_COUNT; index++) {
        if (socketpair(AF_UNIX, SOCK_STREAM, 0, sockets[index]) != 0) err(1, "socketpair");
        if (fork() == 0) run_sleeper(samples, index, sockets[index][1]);
    }
    usleep(100000);
    for (int index = 0; index < WAKEUP_COUNT; index++) {
        long sent_at_ns = samples->sent_at_ns[index] = get_time_ns();
        if (write(sockets[index % PROCESS_COUNT][0], "x", 1) != 1) err(1, "write");
        samples->send_ns[index] = get_time_ns() - sent_at_ns;
        while (get_time_ns() - sent_at_ns < INTERVAL_NS) {}
    }
    while (wait(NULL) > 0) {}
    print_percentiles("send_us", samples->send_ns);
    print_percentiles("latency_us", samples->latency_ns);
}
