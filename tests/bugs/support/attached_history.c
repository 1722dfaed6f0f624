// Usage: attached_history CLUSTER OUTPUT_DIRECTORY SECONDS SEED MAX_STALENESS_MS NODE...
// Runs attached readers on each NODE, and records their commits and reads for manual/attached_reader_history.py.
#define _GNU_SOURCE
#include <err.h>
#include <inttypes.h>
#include <poll.h>
#include <porthold.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { PAGE_COUNT = 3000, HOT_PAGE_COUNT = 16, WORD_COUNT = PORTHOLD_PAGE_SIZE / 8, BATCH_SIZE = 4 };
enum { SLOT_MS = 10, SLOT_COUNT = 100000, MAX_NODE_COUNT = 8, OLD_SNAPSHOT_COUNT = 64 };
enum role { WRITER, FORKING_WRITER, READER, STOPPED_READER, PINNING_READER };
static const enum role ROLES[] = {WRITER, FORKING_WRITER, READER, STOPPED_READER, STOPPED_READER, STOPPED_READER, PINNING_READER};

// What the processes tell each other outside the database.
static struct {
    _Atomic uint64_t acknowledged_lsn;
    _Atomic uint64_t acknowledged_lsn_by_slot[SLOT_COUNT];
    _Atomic uint64_t newest_snapshot[MAX_NODE_COUNT];
} *shared;

// Equal consecutive reads of a page are recorded once, with their highest snapshot.
static struct { uint64_t snapshot, page_lsn, checksum; } last_reads[PAGE_COUNT];
static porthold_reader *reader;
static FILE *history;
static const char *output_directory;
static uint64_t random_state, token, start_ms, end_ms, max_staleness_ms, status_counts[16], read_count;
static int node_index;
static char *guarded_buffer;

static uint64_t read_clock_ms(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}

static void sleep_ms(uint64_t duration_ms) {
    for (uint64_t until_ms = read_clock_ms() + duration_ms; read_clock_ms() < until_ms;) poll(NULL, 0, 1);
}

static uint64_t draw_below(uint64_t limit) {
    random_state = random_state * 6364136223846793005u + 1442695040888963407u;
    return (random_state >> 24) % limit;
}

static uint64_t draw_page(void) { return draw_below(draw_below(2) ? HOT_PAGE_COUNT : draw_below(2) ? 300 : PAGE_COUNT); }

static void raise_to(_Atomic uint64_t *target, uint64_t value) {
    for (uint64_t old = *target; old < value && !atomic_compare_exchange_weak(target, &old, value);) {}
}

static bool check_status(porthold_status status) {
    status_counts[status]++;
    if (status == PORTHOLD_INVALID || status >= PORTHOLD_EXPIRED) {
        fprintf(history, "violation status=%d %s\n", status, porthold_get_error_message());
        sleep_ms(100);
    }
    return status == PORTHOLD_OK;
}

static void flush_read(uint64_t page) {
    if (last_reads[page].snapshot) {
        fprintf(history, "read %lu %lu %lu %lu\n", page, last_reads[page].snapshot, last_reads[page].page_lsn, last_reads[page].checksum);
    }
}

static void record_read(uint64_t page, uint64_t snapshot, uint64_t page_lsn, const void *image) {
    uint64_t checksum = 0;
    for (uint64_t index = 0; index < WORD_COUNT; index++) checksum += ((const uint64_t *)image)[index] * (2 * index + 1);
    read_count++;
    if (page_lsn > snapshot) fprintf(history, "violation page_lsn=%lu snapshot=%lu\n", page_lsn, snapshot);
    if (last_reads[page].page_lsn != page_lsn || last_reads[page].checksum != checksum) {
        flush_read(page);
        last_reads[page].snapshot = 0;
    }
    last_reads[page].page_lsn = page_lsn;
    last_reads[page].checksum = checksum;
    if (snapshot > last_reads[page].snapshot) last_reads[page].snapshot = snapshot;
}

// Returns 0 after an error.
static uint64_t take_checked_snapshot(uint32_t position) {
    uint64_t elapsed_ms = read_clock_ms() - start_ms;
    uint64_t node_lsn = shared->newest_snapshot[node_index];
    uint64_t recent_lsn = position == PORTHOLD_LATEST ? shared->acknowledged_lsn : 0;
    if (position == PORTHOLD_MIN && elapsed_ms > max_staleness_ms + SLOT_MS) {
        recent_lsn = shared->acknowledged_lsn_by_slot[(elapsed_ms - max_staleness_ms) / SLOT_MS - 1];
    }
    uint64_t old_token = token;
    uint64_t snapshot;
    if (!check_status(porthold_take_snapshot(reader, &token, position, 0, &snapshot))) return 0;
    if (snapshot < old_token || snapshot < node_lsn || snapshot < recent_lsn) {
        fprintf(history, "violation position=%u snapshot=%lu token=%lu node_lsn=%lu recent_lsn=%lu elapsed_ms=%lu\n", position, snapshot, old_token, node_lsn, recent_lsn, elapsed_ms);
        sleep_ms(100);
    }
    raise_to(&shared->newest_snapshot[node_index], snapshot);
    return snapshot;
}

static porthold_status read_pages(uint64_t snapshot, uint64_t first_page, bool is_random) {
    static uint64_t images[BATCH_SIZE][WORD_COUNT];
    porthold_slice slices[BATCH_SIZE];
    uint64_t page_lsns[BATCH_SIZE];
    for (int index = 0; index < BATCH_SIZE; index++) {
        slices[index] = (porthold_slice){is_random ? draw_page() : first_page + index, 0, PORTHOLD_PAGE_SIZE};
    }
    porthold_status status = porthold_read_batch(reader, snapshot, slices, BATCH_SIZE, images, sizeof images, page_lsns);
    if (check_status(status)) {
        for (int index = 0; index < BATCH_SIZE; index++) record_read(slices[index].page, snapshot, page_lsns[index], images[index]);
    }
    return status;
}

static void run_forked_child(void);

static void send_random_commit(bool must_fork) {
    char operations[256];
    int length = 0;
    porthold_commit *commit;
    check_status(porthold_create_commit(NULL, &commit));
    for (int index = 0; index < 3; index++) {
        uint64_t page = draw_page(), kind = draw_below(100), word = draw_below(WORD_COUNT), value = 1 + draw_below(1 << 30);
        if (kind == 0 && page + 8 <= PAGE_COUNT) {
            porthold_discard_pages(commit, page, 8);
            length += sprintf(operations + length, " discard,%lu,8,0", page);
        } else if (kind < 10) {
            uint64_t image[WORD_COUNT];
            for (int target = 0; target < WORD_COUNT; target++) image[target] = value;
            porthold_write_bytes(commit, page, 0, image, sizeof image);
            length += sprintf(operations + length, " fill,%lu,0,%lu", page, value);
        } else {
            porthold_add_int64(commit, page, 8 * word, value);
            length += sprintf(operations + length, " add,%lu,%lu,%lu", page, word, value);
        }
    }
    porthold_set_timeout(reader, draw_below(10) ? 1000 : 1 + draw_below(5));
    porthold_status status;
    uint64_t lsn, request;
    do {
        status = porthold_start_commit(reader, &token, commit, &request);
        if (status == PORTHOLD_OK && must_fork) run_forked_child();
        if (status == PORTHOLD_OK) status = porthold_finish_commit(reader, request, &token, commit, &lsn);
        check_status(status);
        porthold_set_timeout(reader, 1000);
    } while (status == PORTHOLD_UNKNOWN);
    // A commit with any other error is left out, so the check fails if it has committed.
    if (status == PORTHOLD_OK) {
        fprintf(history, "commit %lu%s\n", lsn, operations);
        raise_to(&shared->acknowledged_lsn, lsn);
        raise_to(&shared->acknowledged_lsn_by_slot[(read_clock_ms() - start_ms) / SLOT_MS], lsn);
    }
    porthold_free_commit(commit);
}

static void open_history(void) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%d.history", output_directory, getpid());
    if (!(history = fopen(path, "a"))) err(1, "%s", path);
    memset(last_reads, 0, sizeof last_reads);
    memset(status_counts, 0, sizeof status_counts);
    read_count = 0;
    random_state += getpid();
}

static void exit_with_history(void) {
    for (uint64_t page = 0; page < PAGE_COUNT; page++) flush_read(page);
    for (int status = 0; status < 16; status++) {
        if (status_counts[status]) fprintf(history, "count status_%d %lu\n", status, status_counts[status]);
    }
    fprintf(history, "count reads %lu\n", read_count);
    fclose(history);
    porthold_detach(reader);
    _exit(0);
}

static void wait_for_child(void) {
    int status;
    while (wait(&status) < 0) {}
    if (status) errx(1, "child_status=%#x", status);
}

static void run_forked_child(void) {
    fflush(history);
    if (fork() == 0) {
        open_history();
        send_random_commit(false);
        uint64_t snapshot = take_checked_snapshot(PORTHOLD_MIN);
        if (snapshot) read_pages(snapshot, 0, true);
        exit_with_history();
    }
    wait_for_child();
}

// Runs in the middle of a copy into `guarded_buffer`.
static void handle_fault(int signal_number, siginfo_t *info, void *context) {
    (void)context;
    char *address = info->si_addr;
    if (address < guarded_buffer || address >= guarded_buffer + PORTHOLD_PAGE_SIZE) {
        signal(signal_number, SIG_DFL);
        return;
    }
    sleep_ms(draw_below(2) ? draw_below(20) : draw_below(2500));
    mprotect(guarded_buffer, PORTHOLD_PAGE_SIZE, PROT_READ | PROT_WRITE);
}

static void ignore_signal(int signal_number) { (void)signal_number; }

static void run_role(enum role role) {
    guarded_buffer = mmap(NULL, PORTHOLD_PAGE_SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = handle_fault, .sa_flags = SA_SIGINFO}, NULL);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore_signal}, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 1700}, {0, 1700}}, NULL);
    uint64_t old_snapshots[OLD_SNAPSHOT_COUNT] = {0};
    while (read_clock_ms() < end_ms) {
        if (role == WRITER || role == FORKING_WRITER) send_random_commit(role == FORKING_WRITER && !draw_below(50));
        uint64_t snapshot = take_checked_snapshot(draw_below(role == READER ? 5000 : 50) ? PORTHOLD_MIN : PORTHOLD_LATEST);
        if (snapshot) read_pages(snapshot, 0, true);
        if (snapshot && !draw_below(20)) old_snapshots[draw_below(1 + draw_below(OLD_SNAPSHOT_COUNT))] = snapshot;
        uint64_t old_snapshot = old_snapshots[draw_below(OLD_SNAPSHOT_COUNT)];
        if (old_snapshot) read_pages(old_snapshot, 0, true);
        if (role == STOPPED_READER && snapshot) {
            uint64_t page = draw_page(), page_lsn;
            // The first read makes the second a hit.
            porthold_read_page(reader, snapshot, page, 0, guarded_buffer, 8, NULL);
            mprotect(guarded_buffer + PORTHOLD_PAGE_SIZE / 2, PORTHOLD_PAGE_SIZE / 2, PROT_NONE);
            if (check_status(porthold_read_page(reader, snapshot, page, 0, guarded_buffer, PORTHOLD_PAGE_SIZE, &page_lsn))) {
                record_read(page, snapshot, page_lsn, guarded_buffer);
            }
            mprotect(guarded_buffer, PORTHOLD_PAGE_SIZE, PROT_READ | PROT_WRITE);
        }
        uint64_t pin, pinned_ms = read_clock_ms();
        if (role == PINNING_READER && snapshot && check_status(porthold_pin_snapshot(reader, snapshot, 8000, &pin))) {
            while (read_clock_ms() < pinned_ms + 6000) {
                if (read_pages(snapshot, 0, true) == PORTHOLD_TOO_OLD && read_clock_ms() < pinned_ms + 8000) {
                    fprintf(history, "violation pinned %s\n", porthold_get_error_message());
                }
                sleep_ms(2);
            }
            porthold_release_pin(reader, pin);
        }
        if (role == READER && !draw_below(10)) sleep_ms(1);
    }
}

int main(int argument_count, char **arguments) {
    output_directory = arguments[2];
    shared = mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    start_ms = read_clock_ms();
    end_ms = start_ms + 1000 * atoi(arguments[3]);
    random_state = atoi(arguments[4]);
    max_staleness_ms = atoi(arguments[5]);
    int child_count = 0;
    for (node_index = 0; node_index < argument_count - 6; node_index++) {
        porthold_detach(reader);
        if (porthold_attach(arguments[1], arguments[6 + node_index], NULL, &reader)) errx(1, "%s", porthold_get_error_message());
        for (size_t index = 0; index < sizeof ROLES / sizeof *ROLES; index++, child_count++) {
            if (fork() == 0) {
                open_history();
                run_role(ROLES[index]);
                exit_with_history();
            }
        }
    }
    node_index--;
    puts("attached");
    fflush(stdout);
    while (child_count--) wait_for_child();
    open_history();
    porthold_set_timeout(reader, 30000);
    uint64_t snapshot = take_checked_snapshot(PORTHOLD_LATEST);
    for (uint64_t page = 0; page < PAGE_COUNT; page += BATCH_SIZE) {
        if (!snapshot || read_pages(snapshot, page, false)) errx(1, "%s", porthold_get_error_message());
    }
    exit_with_history();
}
