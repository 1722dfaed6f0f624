// Usage: stopped_reader CLUSTER PAGE_COUNT
// Caches PAGE_COUNT pages of the primary, and stops itself in the middle of copying the last one.
// Afterwards, that page must become a hit again.
#define _GNU_SOURCE
#include <err.h>
#include <porthold.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>

static char *output;

static void stop_in_copy(int signal_number) {
    signal(signal_number, SIG_DFL);
    raise(SIGSTOP);
    mprotect(output, PORTHOLD_PAGE_SIZE, PROT_READ | PROT_WRITE);
}

static void check_status(porthold_status status) {
    if (status != PORTHOLD_OK) errx(2, "%s", porthold_get_error_message());
}

int main(int argument_count, char **arguments) {
    if (argument_count != 3) errx(2, "argument_count=%d is not 3", argument_count);
    porthold_reader *reader;
    uint64_t snapshot;
    uint64_t page = 0;
    output = mmap(NULL, PORTHOLD_PAGE_SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    check_status(porthold_attach(arguments[1], "primary", &(porthold_options){.timeout_ms = 30000}, &reader));
    check_status(porthold_take_snapshot(reader, NULL, PORTHOLD_LATEST, 0, &snapshot));
    for (int index = 0; index < atoi(arguments[2]); index++) {
        page = 1000 * index;
        check_status(porthold_read_page(reader, snapshot, page, 0, output, PORTHOLD_PAGE_SIZE, NULL));
    }
    signal(SIGSEGV, stop_in_copy);
    mprotect(output, PORTHOLD_PAGE_SIZE, PROT_NONE);
    check_status(porthold_read_page(reader, snapshot, page, 0, output, PORTHOLD_PAGE_SIZE, NULL));
    porthold_statistics before;
    porthold_statistics after;
    check_status(porthold_get_statistics(reader, &before));
    check_status(porthold_read_page(reader, snapshot, page, 0, output, PORTHOLD_PAGE_SIZE, NULL));
    check_status(porthold_get_statistics(reader, &after));
    if (after.hit_count == before.hit_count) errx(1, "the read after the fault missed");
}
