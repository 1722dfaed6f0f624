// A small banking engine that forks a process for each connection. All of them read one cache.
//
//     forking_engine CLUSTER_PATH NODE_NAME SOCKET_PATH
//
// Account N is the int64_t at the start of page N. Each line of a connection is one command:
//
//     balance ACCOUNT             replies "OK BALANCE LSN"
//     total COUNT                 replies "OK SUM LSN" for the first COUNT accounts, at one LSN
//     deposit ACCOUNT AMOUNT      replies "OK LSN"
//     transfer FROM TO AMOUNT     replies "OK LSN", or "CONFLICT ..." if FROM has too little

#define _GNU_SOURCE

#include <err.h>
#include <inttypes.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <porthold.h>

#define MAX_COMMIT_ATTEMPTS 10

static porthold_status report_balance(porthold_reader *reader, int client, uint64_t account) {
    uint64_t snapshot;
    int64_t balance;
    porthold_status status = porthold_take_snapshot(reader, NULL, PORTHOLD_MIN, 0, &snapshot);
    if (status == PORTHOLD_OK) {
        status = porthold_read_page(reader, snapshot, account, 0, &balance, sizeof balance, NULL);
    }
    if (status == PORTHOLD_OK) {
        dprintf(client, "OK %" PRId64 " %" PRIu64 "\n", balance, snapshot);
    }
    return status;
}

// Waits for the reader's only request as an event loop would, and exits if the client hangs up.
static porthold_status wait_for_request(porthold_reader *reader, int client) {
    struct pollfd descriptors[] = {{.events = POLLIN}, {.fd = client}};
    porthold_status status = porthold_get_descriptor(reader, &descriptors[0].fd);
    uint64_t completed = 0;
    while (status == PORTHOLD_OK && completed == 0) {
        poll(descriptors, 2, -1);
        if (descriptors[1].revents & POLLHUP) {
            porthold_detach(reader);
            exit(0);
        }
        status = porthold_poll_completion(reader, 0, &completed);
    }
    return status;
}

static porthold_status report_total(porthold_reader *reader, int client, size_t count) {
    static porthold_slice slices[PORTHOLD_MAX_SLICES];
    static int64_t balances[PORTHOLD_MAX_SLICES];
    static uint64_t page_lsns[PORTHOLD_MAX_SLICES];
    for (size_t index = 0; index < count; index++) {
        slices[index] = (porthold_slice){.page = index, .length = sizeof(int64_t)};
    }
    uint64_t snapshot;
    uint64_t request = 0;
    porthold_status status = porthold_take_snapshot(reader, NULL, PORTHOLD_MIN, 0, &snapshot);
    if (status == PORTHOLD_OK) {
        status = porthold_start_read(reader, snapshot, slices, count, balances, sizeof balances,
                                     page_lsns, &request);
    }
    if (status == PORTHOLD_OK && request != 0) {
        status = wait_for_request(reader, client);
    }
    if (status == PORTHOLD_OK && request != 0) {
        status = porthold_finish_read(reader, request, count, balances, sizeof balances, page_lsns);
    }
    if (status == PORTHOLD_OK) {
        uint64_t sum = 0;
        for (size_t index = 0; index < count; index++) {
            sum += (uint64_t)balances[index];
        }
        dprintf(client, "OK %" PRId64 " %" PRIu64 "\n", (int64_t)sum, snapshot);
    }
    return status;
}

// Adds `amount` to the account `payee`, and takes it from `*payer` unless that is NULL.
static porthold_status move_money(porthold_reader *reader, int client, const uint64_t *payer,
                                  uint64_t payee, int64_t amount) {
    porthold_commit *commit;
    porthold_status status = porthold_create_commit(NULL, &commit);
    if (status != PORTHOLD_OK) {
        return status;
    }
    // If adding an operation fails, sending reports it.
    if (payer != NULL) {
        porthold_check_minimum(commit, *payer, 0, amount);
        porthold_add_int64(commit, *payer, 0, -amount);
    }
    porthold_add_int64(commit, payee, 0, amount);
    uint64_t lsn;
    status = PORTHOLD_UNKNOWN;
    for (int attempt = 0; attempt < MAX_COMMIT_ATTEMPTS && status == PORTHOLD_UNKNOWN; attempt++) {
        status = porthold_send_commit(reader, NULL, commit, &lsn);
    }
    porthold_free_commit(commit);
    if (status == PORTHOLD_OK) {
        dprintf(client, "OK %" PRIu64 "\n", lsn);
    }
    return status;
}

static void execute_command(porthold_reader *reader, int client, const char *line) {
    uint64_t account;
    uint64_t payer;
    int64_t amount;
    size_t count;
    porthold_status status = PORTHOLD_OK;
    if (sscanf(line, "balance %" SCNu64, &account) == 1) {
        status = report_balance(reader, client, account);
    } else if (sscanf(line, "total %zu", &count) == 1 && count <= PORTHOLD_MAX_SLICES) {
        status = report_total(reader, client, count);
    } else if (sscanf(line, "deposit %" SCNu64 " %" SCNd64, &account, &amount) == 2 && amount > 0) {
        status = move_money(reader, client, NULL, account, amount);
    } else if (sscanf(line, "transfer %" SCNu64 " %" SCNu64 " %" SCNd64, &payer, &account,
                      &amount) == 3 &&
               amount > 0) {
        status = move_money(reader, client, &payer, account, amount);
    } else {
        dprintf(client, "ERR malformed command\n");
    }
    if (status != PORTHOLD_OK) {
        dprintf(client, "%s\n", porthold_get_error_message());
    }
}

// The child uses the reader that it inherited, with that reader's own session.
static void serve_connection(porthold_reader *reader, int client) {
    FILE *input = fdopen(client, "r");
    if (input == NULL) {
        err(1, "fdopen");
    }
    char line[256];
    while (fgets(line, sizeof line, input) != NULL) {
        execute_command(reader, client, line);
    }
    fclose(input);
}

static int open_listener(const char *path) {
    struct sockaddr_un address = {.sun_family = AF_UNIX};
    if (strlen(path) >= sizeof address.sun_path) {
        errx(2, "SOCKET_PATH is longer than %zu bytes", sizeof address.sun_path - 1);
    }
    strcpy(address.sun_path, path);
    int listener = socket(AF_UNIX, SOCK_STREAM, 0);
    if (listener < 0 || bind(listener, (struct sockaddr *)&address, sizeof address) != 0 ||
        listen(listener, SOMAXCONN) != 0) {
        err(1, "cannot listen on %s", path);
    }
    return listener;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 4) {
        errx(2, "usage: forking_engine CLUSTER_PATH NODE_NAME SOCKET_PATH");
    }
    porthold_reader *reader;
    if (porthold_attach(arguments[1], arguments[2], NULL, &reader) != PORTHOLD_OK) {
        errx(1, "%s", porthold_get_error_message());
    }
    int listener = open_listener(arguments[3]);
    puts("listening");
    fflush(stdout);
    // The kernel reaps the children.
    signal(SIGCHLD, SIG_IGN);
    for (;;) {
        int client = accept(listener, NULL, NULL);
        if (client < 0) {
            err(1, "accept");
        }
        pid_t child = fork();
        if (child == 0) {
            close(listener);
            serve_connection(reader, client);
            porthold_detach(reader);
            return 0;
        }
        if (child < 0) {
            warn("fork");
        }
        close(client);
    }
}
