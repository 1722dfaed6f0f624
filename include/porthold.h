// libporthold: attaches a process to the cache of a Porthold compute node on its machine.
// This file is generated from crates/porthold-ffi. See docs/embedding.md.
//
// - A function that can fail returns a porthold_status, and porthold_get_error_message says why.
//   Its outputs are then unspecified.
// - A pointer may be NULL only where that is stated, or if its length is 0. Any other NULL gives
//   PORTHOLD_INVALID. The pointers of one call must not overlap, and none is kept after the call.
// - A reader or a commit may be used by one thread at a time. After fork, both processes may go on
//   using a reader. The child has none of the parent's requests. Before its first call, it may close
//   every inherited descriptor.
// - The library raises no signal and prints nothing, and no function is a cancellation point. It starts
//   a thread only if the node has another /dev/shm, to free the cache of a container that has ended.
// - Attaching installs a handler of SIGBUS, which passes any fault outside the cache to the previous
//   handler. A thread that uses a reader gets SIGBUS unblocked.

#ifndef PORTHOLD_H
#define PORTHOLD_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// The size of a page, in bytes.
#define PORTHOLD_PAGE_SIZE 8192

// The most slices in one batch.
#define PORTHOLD_MAX_SLICES 4096

// A position: the node's newest LSN, which is at least `lsn` and the session's token. It needs no
// request while the node has confirmed the log's end within `max_staleness`.
#define PORTHOLD_MIN 0

// A position: at least every commit acknowledged before the call. It takes a round trip to the log,
// and ignores `lsn`.
#define PORTHOLD_LATEST 1

// A position: exactly `lsn`.
#define PORTHOLD_AT 2

// The outcome of a call. Each error's message starts with its kind in the client protocol.
typedef enum {
  // Success.
  PORTHOLD_OK = 0,
  // An argument is wrong or past a limit. Do not retry.
  PORTHOLD_INVALID = 1,
  // The timeout passed. Retry.
  PORTHOLD_TIMEOUT = 2,
  // The node is down, starting or cut off from the log. Retry.
  PORTHOLD_UNAVAILABLE = 3,
  // The node refused the request before doing any work. Retry after a delay.
  PORTHOLD_OVERLOADED = 4,
  // The LSN is past retention, or a restore has lost it. Take a new snapshot in a new session.
  PORTHOLD_TOO_OLD = 5,
  // A check failed, and the commit's id never commits.
  PORTHOLD_CONFLICT = 6,
  // The cluster has no primary that accepts commits, and nothing was committed.
  PORTHOLD_READ_ONLY = 7,
  // The commit may or may not be durable. Send the same commit again to learn which.
  PORTHOLD_UNKNOWN = 8,
  // As `PORTHOLD_UNKNOWN`, but the id is too old to settle. Read the data.
  PORTHOLD_EXPIRED = 9,
  // The token is missing or wrong, or does not permit the request.
  PORTHOLD_UNAUTHORIZED = 10,
  // The node has another history, as after a restore. Discard what was read, and attach again.
  PORTHOLD_DIVERGED = 11,
  // Data failed validation, and was not used.
  PORTHOLD_CORRUPT = 12,
  // A bug in the library. Detach the reader. The outcome of its commits in flight is unknown.
  PORTHOLD_INTERNAL = 13,
} porthold_status;

// An atomic commit: an id, and operations that apply in order. An id has one outcome, however often it
// is sent. If adding an operation fails, so does sending, with the same error.
//
// Adding one fails once the commit has been sent. If an attempt may have committed, without that
// operation, sending then gives `PORTHOLD_UNKNOWN`, which only `porthold_resume_commit` can settle.
typedef struct porthold_commit porthold_commit;

// One thread's attachment to a node's cache. It reconnects by itself after the node restarts.
typedef struct porthold_reader porthold_reader;

// The settings of `porthold_attach`. A field that is 0 or NULL has its default.
typedef struct {
  // One of the cluster's tokens. By default it is read from the credentials that the cluster file names.
  const char *token;
  // The time limit of each request, with its retries. The default is 1,000.
  uint32_t timeout_ms;
  // How long `porthold_attach` waits for the node. The default is 10,000.
  uint32_t attach_timeout_ms;
} porthold_options;

// Counts since a reader attached. A forked child starts with those of its parent.
typedef struct {
  // Slices that were copied from shared memory.
  uint64_t hit_count;
  // Slices that were requested from the node.
  uint64_t miss_count;
  // Requests sent, retries included.
  uint64_t request_count;
  // Attempts that followed a failed one.
  uint64_t retry_count;
  // Completed handshakes: one, and another after each lost connection or `fork`.
  uint64_t attach_count;
} porthold_statistics;

// A range of bytes in a page.
typedef struct {
  // The page's number, from 0.
  uint64_t page;
  // The offset of the first byte.
  uint32_t offset;
  // The number of bytes. With 0, only the page's LSN is read.
  uint32_t length;
} porthold_slice;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Attaches to the compute `node_name`, which runs on this machine. `cluster_path` is a cluster file or
// a directory of `porthold up`. `options` may be NULL. After an error, `*reader` is NULL.
porthold_status porthold_attach(const char *cluster_path,
                                const char *node_name,
                                const porthold_options *options,
                                porthold_reader **reader);

// Creates a reader for another thread. It shares the mapping of `reader`, and starts with its session.
porthold_status porthold_clone_reader(porthold_reader *reader,
                                      porthold_reader **clone);

// Frees `reader`, which may be NULL, and its requests. Its pins stay until they expire.
void porthold_detach(porthold_reader *reader);

// Sets the time limit of each later request. As in `porthold_options`, 0 means the default.
porthold_status porthold_set_timeout(porthold_reader *reader, uint32_t timeout_ms);

// Gets the number of pages in the database.
porthold_status porthold_get_page_count(porthold_reader *reader, uint64_t *page_count);

// Gets the reader's counters.
porthold_status porthold_get_statistics(porthold_reader *reader, porthold_statistics *statistics);

// Creates an empty commit with an `id` that has never been sent. If `id` is NULL, it is a new UUIDv7,
// which suits any rate of commits.
porthold_status porthold_create_commit(const char *id,
                                       porthold_commit **commit);

// Creates an empty commit with an `id` that may have been sent, for example before a crash. Add the
// operations of the first attempt, and send it to learn the outcome.
porthold_status porthold_resume_commit(const char *id, porthold_commit **commit);

// Frees `commit`, which may be NULL.
void porthold_free_commit(porthold_commit *commit);

// Gets the commit's id, which is valid until the commit is freed.
porthold_status porthold_get_commit_id(const porthold_commit *commit, const char **id);

// Adds an operation that stores `bytes` at `offset` in `page`.
porthold_status porthold_write_bytes(porthold_commit *commit,
                                     uint64_t page,
                                     size_t offset,
                                     const void *bytes,
                                     size_t length);

// Adds an operation that adds `delta` to the little-endian `int64_t` at `offset` in `page`. Overflow is
// a conflict.
porthold_status porthold_add_int64(porthold_commit *commit,
                                   uint64_t page,
                                   size_t offset,
                                   int64_t delta);

// Adds an operation that sets `page_count` pages from `first_page` to zeros.
porthold_status porthold_discard_pages(porthold_commit *commit,
                                       uint64_t first_page,
                                       uint64_t page_count);

// Adds an operation that conflicts unless `page` has `bytes` at `offset`.
porthold_status porthold_check_bytes(porthold_commit *commit,
                                     uint64_t page,
                                     size_t offset,
                                     const void *bytes,
                                     size_t length);

// Adds an operation that conflicts if the little-endian `int64_t` at `offset` in `page` is below `minimum`.
porthold_status porthold_check_minimum(porthold_commit *commit,
                                       uint64_t page,
                                       size_t offset,
                                       int64_t minimum);

// Adds an operation that conflicts if another commit has changed `page` after `lsn`.
porthold_status porthold_check_lsn(porthold_commit *commit, uint64_t page, uint64_t lsn);

// Commits, and returns once the commit is durable. A replica forwards it to the primary. Later
// snapshots of `session`, which is as in `porthold_take_snapshot`, see it. `lsn`, which may be NULL,
// gets its LSN.
//
// After `PORTHOLD_UNKNOWN`, `PORTHOLD_EXPIRED` or `PORTHOLD_INTERNAL` the outcome is open. After any
// other error of a valid call, no attempt of the commit has committed, or will.
porthold_status porthold_send_commit(porthold_reader *reader,
                                     uint64_t *session,
                                     porthold_commit *commit,
                                     uint64_t *lsn);

// As `porthold_send_commit`, without blocking. Call `porthold_finish_commit` next.
porthold_status porthold_start_commit(porthold_reader *reader,
                                      uint64_t *session,
                                      porthold_commit *commit,
                                      uint64_t *request);

// Gets the result of `porthold_start_commit`, which was given the same `session` and `commit`.
porthold_status porthold_finish_commit(porthold_reader *reader,
                                       uint64_t request,
                                       uint64_t *session,
                                       porthold_commit *commit,
                                       uint64_t *lsn);

// Chooses the LSN of a snapshot at `position`, one of the three constants. A snapshot is only that
// number. It stays readable for the cluster's `retention`, or while it is pinned.
//
// `session` points to a token, at first 0, which each snapshot and commit advances so that the session
// never goes backwards. If it is NULL, the reader's own token is used.
porthold_status porthold_take_snapshot(porthold_reader *reader,
                                       uint64_t *session,
                                       uint32_t position,
                                       uint64_t lsn,
                                       uint64_t *snapshot);

// Copies `length` bytes from `offset` in `page`, as of `snapshot`. A hit makes no system call.
// `page_lsn`, which may be NULL, gets the LSN of the page's last change, or 0.
porthold_status porthold_read_page(porthold_reader *reader,
                                   uint64_t snapshot,
                                   uint64_t page,
                                   size_t offset,
                                   void *output,
                                   size_t length,
                                   uint64_t *page_lsn);

// Copies `slices`, packed in order, to `output`, and one LSN for each to `page_lsns`. The node fetches
// their misses in parallel.
porthold_status porthold_read_batch(porthold_reader *reader,
                                    uint64_t snapshot,
                                    const porthold_slice *slices,
                                    size_t slice_count,
                                    void *output,
                                    size_t output_length,
                                    uint64_t *page_lsns);

// Asks the node to load up to 65,536 `pages` if it has spare capacity. It is only a hint, and never waits.
porthold_status porthold_prefetch_pages(porthold_reader *reader,
                                        const uint64_t *pages,
                                        size_t page_count);

// Keeps `snapshot` readable on every node for at least `ttl_ms`, and gets the pin's id.
porthold_status porthold_pin_snapshot(porthold_reader *reader,
                                      uint64_t snapshot,
                                      uint64_t ttl_ms,
                                      uint64_t *pin);

// Makes `pin` expire `ttl_ms` from now, at the earliest.
porthold_status porthold_renew_pin(porthold_reader *reader, uint64_t pin, uint64_t ttl_ms);

// Removes `pin`.
porthold_status porthold_release_pin(porthold_reader *reader, uint64_t pin);

// As `porthold_take_snapshot`, without blocking. If `*request` is then 0, `*snapshot` is set.
// Otherwise call `porthold_finish_snapshot`.
porthold_status porthold_start_snapshot(porthold_reader *reader,
                                        uint64_t *session,
                                        uint32_t position,
                                        uint64_t lsn,
                                        uint64_t *snapshot,
                                        uint64_t *request);

// Gets the result of `porthold_start_snapshot`, which was given the same `session`.
porthold_status porthold_finish_snapshot(porthold_reader *reader,
                                         uint64_t request,
                                         uint64_t *session,
                                         uint64_t *snapshot);

// As `porthold_read_batch`, without blocking: copies the hits, and asks the node for the misses. If
// `*request` is then 0, there was no miss. Otherwise call `porthold_finish_read`.
porthold_status porthold_start_read(porthold_reader *reader,
                                    uint64_t snapshot,
                                    const porthold_slice *slices,
                                    size_t slice_count,
                                    void *output,
                                    size_t output_length,
                                    uint64_t *page_lsns,
                                    uint64_t *request);

// Adds the misses of `porthold_start_read` to the buffers that it was given.
porthold_status porthold_finish_read(porthold_reader *reader,
                                     uint64_t request,
                                     size_t slice_count,
                                     void *output,
                                     size_t output_length,
                                     uint64_t *page_lsns);

// Gets a descriptor that is readable while `porthold_poll_completion` has work. Poll it
// level-triggered, and do not read or close it. It outlasts reconnections, but a forked child must
// ask again.
porthold_status porthold_get_descriptor(porthold_reader *reader, int *descriptor);

// Does the pending I/O, and gets a request that has completed, or 0 if none has within `timeout_ms`.
// It reports each request once. The `porthold_finish_` function then gets the result and frees the
// request. Called earlier, that function blocks.
porthold_status porthold_poll_completion(porthold_reader *reader,
                                         uint32_t timeout_ms,
                                         uint64_t *request);

// Frees `request` without its result. A cancelled commit may still commit.
porthold_status porthold_cancel_request(porthold_reader *reader, uint64_t request);

// With batching, a `porthold_start_` function only queues its request. `porthold_flush_requests`, and
// any call that polls or waits for the node, sends the queue with one system call.
porthold_status porthold_set_batching(porthold_reader *reader,
                                      bool is_batching);

// Sends the queued requests, without blocking. With batching, call it before polling the descriptor.
porthold_status porthold_flush_requests(porthold_reader *reader);

// Returns the message of this thread's last error, or an empty string. It is valid until the thread's
// next error.
const char *porthold_get_error_message(void);

// Returns the index, from 0, of the operation that gave this thread's last `PORTHOLD_CONFLICT`.
size_t porthold_get_conflict_index(void);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* PORTHOLD_H */
