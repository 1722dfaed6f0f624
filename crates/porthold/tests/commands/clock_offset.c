// An LD_PRELOAD library that shifts the wall clock of one process.
//
// If $CLOCK_OFFSET_DIRECTORY has a file ARGUMENT.offset for one of the process's arguments, its
// native-endian int64_t is the shift in seconds. It can be overwritten while the process runs.

#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t *offset_seconds;

// glibc passes the process's arguments to constructors.
__attribute__((constructor)) static void map_offset_file(int argc, char **argv) {
    const char *directory = getenv("CLOCK_OFFSET_DIRECTORY");
    for (int index = 1; directory && index < argc; index++) {
        char path[PATH_MAX];
        snprintf(path, sizeof path, "%s/%s.offset", directory, argv[index]);
        int descriptor = open(path, O_RDONLY);
        if (descriptor < 0) continue;
        void *mapping = mmap(NULL, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
        if (mapping == MAP_FAILED) abort();
        offset_seconds = mapping;
        close(descriptor);
    }
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME && offset_seconds) time->tv_sec += *offset_seconds;
    return result;
}
