// Calls every function of libporthold on a new cluster:  api_test PORTHOLD_COMMAND CLUSTER_DIRECTORY

#define _GNU_SOURCE

#include <dirent.h>
#include <err.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#include <porthold.h>

#define CHECK(condition)                                                                           \
    do {                                                                                           \
        if (!(condition)) {                                                                        \
            errx(1, "line %d: %s; last error: %s", __LINE__, #condition,                           \
                 porthold_get_error_message());                                                    \
        }                                                                                          \
    } while (0)
#define CHECK_OK(call) CHECK((call) == PORTHOLD_OK)
#define CHECK_INVALID(call, text)                                                                  \
    CHECK((call) == PORTHOLD_INVALID && strstr(porthold_get_error_message(), text) != NULL)

// No page from here on is read before the test that needs a miss.
#define COLD_PAGE 50000

static const char *command_path;
static const char *cluster_path;
static const porthold_options options = {.timeout_ms = 30000, .attach_timeout_ms = 30000};

static void apply_fault(const char *arguments) {
    char *command;
    CHECK(asprintf(&command, "'%s' fault --dir '%s' %s", command_path, cluster_path, arguments) > 0);
    CHECK(system(command) == 0);
    free(command);
}

static int count_entries(const char *path) {
    DIR *directory = opendir(path);
    int count = 0;
    while (readdir(directory) != NULL) {
        count++;
    }
    closedir(directory);
    return count;
}

static porthold_statistics get_statistics(porthold_reader *reader) {
    porthold_statistics statistics;
    CHECK_OK(porthold_get_statistics(reader, &statistics));
    return statistics;
}

static int64_t read_number(porthold_reader *reader, uint64_t snapshot, uint64_t page) {
    int64_t number;
    CHECK_OK(porthold_read_page(reader, snapshot, page, 0, &number, sizeof number, NULL));
    return number;
}

static uint64_t add_number(porthold_reader *reader, uint64_t *session, uint64_t page, int64_t delta) {
    porthold_commit *commit;
    uint64_t lsn;
    CHECK_OK(porthold_create_commit(NULL, &commit));
    CHECK_OK(porthold_add_int64(commit, page, 0, delta));
    CHECK_OK(porthold_send_commit(reader, session, commit, &lsn));
    porthold_free_commit(commit);
    return lsn;
}

static uint64_t poll_descriptor(porthold_reader *reader) {
    struct pollfd descriptor = {.events = POLLIN};
    uint64_t request = 0;
    CHECK_OK(porthold_get_descriptor(reader, &descriptor.fd));
    while (request == 0) {
        CHECK(poll(&descriptor, 1, 30000) == 1);
        CHECK_OK(porthold_poll_completion(reader, 0, &request));
    }
    return request;
}

static void test_attach_rejects_bad_arguments(void) {
    porthold_reader *reader = (porthold_reader *)&reader;
    CHECK(strcmp(porthold_get_error_message(), "") == 0);
    CHECK_INVALID(porthold_attach(NULL, "primary", NULL, &reader), "cluster_path is NULL");
    CHECK(reader == NULL);
    CHECK_INVALID(porthold_attach(cluster_path, NULL, NULL, &reader), "node_name is NULL");
    CHECK_INVALID(porthold_attach(cluster_path, "primary", NULL, NULL), "reader is NULL");
    CHECK_INVALID(porthold_attach(cluster_path, "\xff", NULL, &reader), "node_name is not UTF-8");
    CHECK_INVALID(porthold_attach(cluster_path, "replica-9", NULL, &reader), "replica-9");
    CHECK_INVALID(porthold_attach("missing.toml", "primary", NULL, &reader), "missing.toml");
}

static void test_null_handles_are_errors(void) {
    const char *text = "reader is NULL";
    porthold_reader *clone;
    porthold_statistics statistics;
    uint64_t value;
    uint64_t request;
    int descriptor;
    CHECK_INVALID(porthold_clone_reader(NULL, &clone), text);
    CHECK_INVALID(porthold_set_timeout(NULL, 1), text);
    CHECK_INVALID(porthold_get_page_count(NULL, &value), text);
    CHECK_INVALID(porthold_get_statistics(NULL, &statistics), text);
    CHECK_INVALID(porthold_take_snapshot(NULL, NULL, PORTHOLD_MIN, 0, &value), text);
    CHECK_INVALID(porthold_read_page(NULL, 0, 0, 0, &value, 8, NULL), text);
    CHECK_INVALID(porthold_read_batch(NULL, 0, NULL, 0, NULL, 0, NULL), text);
    CHECK_INVALID(porthold_prefetch_pages(NULL, NULL, 0), text);
    CHECK_INVALID(porthold_pin_snapshot(NULL, 0, 1, &value), text);
    CHECK_INVALID(porthold_renew_pin(NULL, 0, 1), text);
    CHECK_INVALID(porthold_release_pin(NULL, 0), text);
    CHECK_INVALID(porthold_start_snapshot(NULL, NULL, PORTHOLD_MIN, 0, &value, &request), text);
    CHECK_INVALID(porthold_finish_snapshot(NULL, 1, NULL, &value), text);
    CHECK_INVALID(porthold_start_read(NULL, 0, NULL, 0, NULL, 0, NULL, &request), text);
    CHECK_INVALID(porthold_finish_read(NULL, 1, 0, NULL, 0, NULL), text);
    CHECK_INVALID(porthold_send_commit(NULL, NULL, NULL, NULL), text);
    CHECK_INVALID(porthold_start_commit(NULL, NULL, NULL, &request), text);
    CHECK_INVALID(porthold_finish_commit(NULL, 1, NULL, NULL, NULL), text);
    CHECK_INVALID(porthold_get_descriptor(NULL, &descriptor), text);
    CHECK_INVALID(porthold_poll_completion(NULL, 0, &request), text);
    CHECK_INVALID(porthold_cancel_request(NULL, 1), text);
    CHECK_INVALID(porthold_set_batching(NULL, true), text);
    CHECK_INVALID(porthold_flush_requests(NULL), text);
    porthold_detach(NULL);

    text = "commit is NULL";
    const char *id;
    CHECK_INVALID(porthold_create_commit(NULL, NULL), text);
    CHECK_INVALID(porthold_resume_commit("id", NULL), text);
    CHECK_INVALID(porthold_get_commit_id(NULL, &id), text);
    CHECK_INVALID(porthold_write_bytes(NULL, 0, 0, "a", 1), text);
    CHECK_INVALID(porthold_add_int64(NULL, 0, 0, 1), text);
    CHECK_INVALID(porthold_discard_pages(NULL, 0, 1), text);
    CHECK_INVALID(porthold_check_bytes(NULL, 0, 0, "a", 1), text);
    CHECK_INVALID(porthold_check_minimum(NULL, 0, 0, 1), text);
    CHECK_INVALID(porthold_check_lsn(NULL, 0, 0), text);
    porthold_free_commit(NULL);
}

static void test_calls_reject_bad_arguments(porthold_reader *reader) {
    static char page[PORTHOLD_PAGE_SIZE + 1];
    porthold_slice slice = {.page = 1, .length = 8};
    uint64_t lsn = add_number(reader, NULL, 1, 1);
    uint64_t page_count;
    uint64_t value;
    CHECK_OK(porthold_get_page_count(reader, &page_count));
    CHECK_INVALID(porthold_take_snapshot(reader, NULL, 3, 0, &value), "position=3");
    CHECK_INVALID(porthold_take_snapshot(reader, NULL, PORTHOLD_MIN, 0, NULL), "snapshot is NULL");
    CHECK_INVALID(porthold_read_page(reader, lsn, 1, 0, NULL, 8, NULL), "output is NULL");
    CHECK_INVALID(porthold_read_page(reader, lsn, 1, 0, page, sizeof page, NULL), "8193");
    CHECK_INVALID(porthold_read_page(reader, lsn, 1, SIZE_MAX, page, 2, NULL), "offset=");
    CHECK_INVALID(porthold_read_page(reader, lsn, 1, 0, page, SIZE_MAX, NULL), "length=");
    CHECK_INVALID(porthold_read_page(reader, lsn, page_count, 0, page, 8, NULL), "page");
    CHECK_INVALID(porthold_read_page(reader, lsn, UINT64_MAX, 0, page, 8, NULL), "page");
    CHECK_INVALID(porthold_read_batch(reader, lsn, NULL, 1, page, 8, &value), "slices is NULL");
    CHECK_INVALID(porthold_read_batch(reader, lsn, &slice, 1, page, 8, NULL), "page_lsns is NULL");
    CHECK_INVALID(porthold_read_batch(reader, lsn, &slice, 1, page, 7, &value), "output_length=7");
    CHECK_INVALID(porthold_read_batch(reader, lsn, &slice, SIZE_MAX, page, 8, &value), "4096");
    CHECK_INVALID(porthold_start_read(reader, lsn, &slice, 1, page, 8, &value, NULL), "request is");
    CHECK_INVALID(porthold_prefetch_pages(reader, NULL, 1), "pages is NULL");
    CHECK_INVALID(porthold_prefetch_pages(reader, &page_count, 1), "page_count=");
    CHECK_INVALID(porthold_prefetch_pages(reader, &value, SIZE_MAX), "length=");
    CHECK_INVALID(porthold_finish_read(reader, 987654, 1, page, 8, &value), "987654");
    CHECK_INVALID(porthold_finish_snapshot(reader, 0, NULL, &value), "request");
    CHECK_INVALID(porthold_pin_snapshot(reader, lsn, 1000, NULL), "pin is NULL");
    CHECK_INVALID(porthold_send_commit(reader, NULL, NULL, NULL), "commit is NULL");
    CHECK_OK(porthold_read_page(reader, lsn, 1, 0, NULL, 0, &value));
    CHECK(value == lsn);
}

static void test_a_commit_with_a_rejected_operation_is_not_sent(porthold_reader *reader) {
    porthold_commit *commit;
    uint64_t snapshot;
    CHECK_OK(porthold_create_commit(NULL, &commit));
    CHECK_OK(porthold_add_int64(commit, 2, 0, 5));
    CHECK_INVALID(porthold_write_bytes(commit, 2, 8, NULL, 1), "bytes is NULL");
    CHECK_INVALID(porthold_add_int64(commit, 2, 0, 5), "bytes is NULL");
    CHECK_INVALID(porthold_send_commit(reader, NULL, commit, NULL), "bytes is NULL");
    porthold_free_commit(commit);
    CHECK_OK(porthold_take_snapshot(reader, NULL, PORTHOLD_LATEST, 0, &snapshot));
    CHECK(read_number(reader, snapshot, 2) == 0);
}

static void test_each_operation_and_a_resent_id(porthold_reader *reader) {
    porthold_commit *commit;
    const char *id;
    char text[6];
    uint64_t lsns[2];
    uint64_t old_lsn = add_number(reader, NULL, 4, 9);
    for (int attempt = 0; attempt < 2; attempt++) {
        CHECK_OK((attempt == 0 ? porthold_create_commit : porthold_resume_commit)("one", &commit));
        CHECK_OK(porthold_get_commit_id(commit, &id));
        CHECK(strcmp(id, "one") == 0);
        CHECK_OK(porthold_check_lsn(commit, 4, old_lsn));
        CHECK_OK(porthold_check_minimum(commit, 4, 0, 9));
        CHECK_OK(porthold_write_bytes(commit, 3, 100, "hello", 6));
        CHECK_OK(porthold_discard_pages(commit, 4, 1));
        CHECK_OK(porthold_send_commit(reader, NULL, commit, &lsns[attempt]));
        CHECK_INVALID(porthold_add_int64(commit, 3, 0, 1), "has been sent");
        CHECK(porthold_send_commit(reader, NULL, commit, NULL) == PORTHOLD_UNKNOWN);
        porthold_free_commit(commit);
    }
    CHECK(lsns[0] == lsns[1]);
    CHECK_OK(porthold_read_page(reader, lsns[0], 3, 100, text, sizeof text, NULL));
    CHECK(strcmp(text, "hello") == 0);
    CHECK(read_number(reader, lsns[0], 4) == 0 && read_number(reader, old_lsn, 4) == 9);

    CHECK_OK(porthold_create_commit(NULL, &commit));
    CHECK_OK(porthold_check_bytes(commit, 3, 100, "hello", 5));
    CHECK_OK(porthold_check_bytes(commit, 3, 100, "other", 5));
    CHECK_OK(porthold_add_int64(commit, 3, 0, 1));
    CHECK(porthold_send_commit(reader, NULL, commit, NULL) == PORTHOLD_CONFLICT);
    CHECK(porthold_get_conflict_index() == 1);
    porthold_free_commit(commit);
}

static void test_a_session_reads_its_commits_on_a_replica(porthold_reader *primary,
                                                          porthold_reader *replica) {
    uint64_t session = 0;
    uint64_t snapshot;
    for (int64_t count = 1; count <= 20; count++) {
        uint64_t lsn = add_number(primary, &session, 5, 1);
        CHECK(session == lsn);
        CHECK_OK(porthold_take_snapshot(replica, &session, PORTHOLD_MIN, 0, &snapshot));
        CHECK(read_number(replica, snapshot, 5) == count);
    }
    porthold_statistics before = get_statistics(replica);
    CHECK(read_number(replica, snapshot, 5) == 20);
    CHECK(get_statistics(replica).hit_count == before.hit_count + 1);
    CHECK(get_statistics(replica).request_count == before.request_count);

    uint64_t forwarded_lsn = add_number(replica, NULL, 8, 3);
    CHECK_OK(porthold_take_snapshot(replica, NULL, PORTHOLD_MIN, 0, &snapshot));
    CHECK(snapshot >= forwarded_lsn && read_number(replica, snapshot, 8) == 3);
}

static void test_requests_complete_through_the_descriptor(porthold_reader *primary,
                                                          porthold_reader *replica) {
    porthold_commit *commit;
    uint64_t session = 0;
    uint64_t request;
    uint64_t lsn;
    uint64_t snapshot;
    CHECK_OK(porthold_create_commit(NULL, &commit));
    CHECK_OK(porthold_add_int64(commit, COLD_PAGE, 8, 77));
    CHECK_OK(porthold_start_commit(primary, &session, commit, &request));
    CHECK(poll_descriptor(primary) == request);
    CHECK_OK(porthold_finish_commit(primary, request, &session, commit, &lsn));
    porthold_free_commit(commit);
    CHECK(session == lsn);

    CHECK_OK(porthold_set_batching(replica, true));
    CHECK_OK(porthold_start_snapshot(replica, NULL, PORTHOLD_LATEST, 0, &snapshot, &request));
    CHECK_OK(porthold_flush_requests(replica));
    CHECK(poll_descriptor(replica) == request);
    CHECK_OK(porthold_finish_snapshot(replica, request, NULL, &snapshot));
    CHECK(snapshot >= lsn);
    CHECK_OK(porthold_set_batching(replica, false));

    porthold_slice slices[] = {{5, 0, 8}, {COLD_PAGE, 8, 8}};
    int64_t numbers[2];
    uint64_t page_lsns[2];
    CHECK_OK(porthold_start_read(replica, lsn, slices, 2, numbers, 16, page_lsns, &request));
    CHECK(poll_descriptor(replica) == request);
    CHECK_OK(porthold_finish_read(replica, request, 2, numbers, 16, page_lsns));
    CHECK(numbers[0] == 20 && numbers[1] == 77 && page_lsns[0] < lsn && page_lsns[1] == lsn);
    memset(numbers, 0, sizeof numbers);
    CHECK_OK(porthold_read_batch(replica, lsn, slices, 2, numbers, 16, page_lsns));
    CHECK(numbers[0] == 20 && numbers[1] == 77);

    CHECK_OK(porthold_start_snapshot(replica, NULL, PORTHOLD_LATEST, 0, &snapshot, &request));
    CHECK_OK(porthold_cancel_request(replica, request));
    CHECK_INVALID(porthold_finish_snapshot(replica, request, NULL, &snapshot), "request");
}

static void test_a_prefetched_page_is_a_hit(porthold_reader *reader) {
    uint64_t page = COLD_PAGE + 1000;
    uint64_t snapshot;
    uint64_t request_count;
    // Prefetching a cached page sends no request.
    for (int attempt = 0;; attempt++) {
        CHECK(attempt < 3000);
        request_count = get_statistics(reader).request_count;
        CHECK_OK(porthold_prefetch_pages(reader, &page, 1));
        if (get_statistics(reader).request_count == request_count) {
            break;
        }
        usleep(10000);
    }
    uint64_t miss_count = get_statistics(reader).miss_count;
    CHECK_OK(porthold_take_snapshot(reader, NULL, PORTHOLD_MIN, 0, &snapshot));
    CHECK(read_number(reader, snapshot, page) == 0);
    CHECK(get_statistics(reader).miss_count == miss_count);
}

static void test_a_pin_lasts_until_it_is_released(porthold_reader *reader) {
    uint64_t pin;
    CHECK_OK(porthold_pin_snapshot(reader, add_number(reader, NULL, 6, 1), 60000, &pin));
    CHECK_OK(porthold_renew_pin(reader, pin, 60000));
    CHECK_OK(porthold_release_pin(reader, pin));
    CHECK_INVALID(porthold_renew_pin(reader, pin, 60000), "pin");
}

static void *add_numbers(void *reader) {
    CHECK(strcmp(porthold_get_error_message(), "") == 0);
    for (int index = 0; index < 10; index++) {
        add_number(reader, NULL, 7, 1);
    }
    porthold_detach(reader);
    return NULL;
}

static void test_a_thread_a_child_and_the_parent_commit_at_once(porthold_reader *reader) {
    pid_t child = fork();
    if (child == 0) {
        for (int index = 0; index < 10; index++) {
            add_number(reader, NULL, 7, 1);
        }
        _exit(0);
    }
    porthold_reader *clone;
    pthread_t thread;
    CHECK_OK(porthold_clone_reader(reader, &clone));
    CHECK(pthread_create(&thread, NULL, add_numbers, clone) == 0);
    for (int index = 0; index < 10; index++) {
        add_number(reader, NULL, 7, 1);
    }
    int child_status;
    uint64_t snapshot;
    CHECK(pthread_join(thread, NULL) == 0);
    CHECK(waitpid(child, &child_status, 0) == child && child_status == 0);
    CHECK_OK(porthold_take_snapshot(reader, NULL, PORTHOLD_LATEST, 0, &snapshot));
    CHECK(read_number(reader, snapshot, 7) == 30);
}

// The request after the kill is written to a closed socket, and SIGPIPE would end this process.
static void test_a_dead_node_gives_an_error_and_no_signal(porthold_reader *replica) {
    uint64_t snapshot;
    CHECK_OK(porthold_take_snapshot(replica, NULL, PORTHOLD_LATEST, 0, &snapshot));
    apply_fault("kill replica-0");
    CHECK_OK(porthold_set_timeout(replica, 100));
    porthold_status status = porthold_take_snapshot(replica, NULL, PORTHOLD_LATEST, 0, &snapshot);
    CHECK(status == PORTHOLD_UNAVAILABLE || status == PORTHOLD_TIMEOUT);
    CHECK(strstr(porthold_get_error_message(), "replica-0") != NULL);
    apply_fault("start replica-0 --cold");
    CHECK_OK(porthold_set_timeout(replica, options.timeout_ms));
    CHECK_OK(porthold_take_snapshot(replica, NULL, PORTHOLD_LATEST, 0, &snapshot));
    CHECK(read_number(replica, snapshot, 7) == 30);
    CHECK(get_statistics(replica).attach_count > 1);
}

int main(int argument_count, char **arguments) {
    CHECK(argument_count == 3);
    command_path = arguments[1];
    cluster_path = arguments[2];
    signal(SIGPIPE, SIG_DFL);
    int descriptor_count = count_entries("/proc/self/fd");
    int thread_count = count_entries("/proc/self/task");
    test_attach_rejects_bad_arguments();
    test_null_handles_are_errors();

    porthold_reader *primary;
    porthold_reader *replica;
    CHECK_OK(porthold_attach(cluster_path, "primary", &options, &primary));
    CHECK_OK(porthold_attach(cluster_path, "replica-0", &options, &replica));
    test_calls_reject_bad_arguments(primary);
    test_a_commit_with_a_rejected_operation_is_not_sent(primary);
    test_each_operation_and_a_resent_id(primary);
    test_a_session_reads_its_commits_on_a_replica(primary, replica);
    test_requests_complete_through_the_descriptor(primary, replica);
    test_a_prefetched_page_is_a_hit(replica);
    test_a_pin_lasts_until_it_is_released(primary);
    CHECK(count_entries("/proc/self/task") == thread_count);
    test_a_thread_a_child_and_the_parent_commit_at_once(primary);
    test_a_dead_node_gives_an_error_and_no_signal(replica);
    porthold_detach(primary);
    porthold_detach(replica);

    CHECK(count_entries("/proc/self/fd") == descriptor_count);
    CHECK(signal(SIGPIPE, SIG_DFL) == SIG_DFL);
    return 0;
}
