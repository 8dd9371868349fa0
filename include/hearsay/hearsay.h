/* The C API. Each call does what the C++ call of the same name does, and the C++ headers beside
 * this one have the full contract: threads, fork, payload lifetime and every failure.
 *
 * - A call that can fail returns a `hearsay_code`, and writes its result only on HEARSAY_OK.
 * - A pointer may be null only where a comment says so, or where its count is 0. The `destroy`
 *   calls and `hearsay_free` ignore null. No other call may be running on a handle being destroyed.
 * - Times are nanoseconds. A timeout of 0 does not wait, and a negative one waits for ever.
 * - A result of type `const T**` is allocated: pass it to `hearsay_free`, which also frees all that
 *   it points to. It may outlive the handle that gave it.
 */
#ifndef HEARSAY_HEARSAY_H
#define HEARSAY_HEARSAY_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define HEARSAY_MILLISECOND INT64_C(1000000)
#define HEARSAY_SECOND INT64_C(1000000000)
/* An age that is not known. It is longer than any other. */
#define HEARSAY_UNKNOWN_AGE INT64_MAX
#define HEARSAY_FOREVER INT64_C(-1)

typedef struct hearsay_worker hearsay_worker;
typedef struct hearsay_observer hearsay_observer;
typedef struct hearsay_queries hearsay_queries;
typedef struct hearsay_watch hearsay_watch;
typedef struct hearsay_snapshot hearsay_snapshot;
typedef struct hearsay_agent hearsay_agent;

/* The library's version, such as "0.1.0". */
const char* hearsay_version(void);
void hearsay_free(const void* answer);

/* ---- Errors ---- */

typedef enum hearsay_code {
  HEARSAY_OK = 0,
  /* The same call may succeed later. */
  HEARSAY_EMPTY = 1,
  HEARSAY_NO_ROOM = 2,
  HEARSAY_OUTCOMES_UNREAD = 3,
  HEARSAY_TIMED_OUT = 4,
  HEARSAY_NO_AGENT = 5,
  HEARSAY_NAME_IN_USE = 6,
  /* The same call will fail again. */
  HEARSAY_TOO_LARGE = 7,
  HEARSAY_UNKNOWN_WORKER = 8,
  HEARSAY_INVALID_ARGUMENT = 9,
  HEARSAY_UNDELIVERED = 10,
  HEARSAY_CLOSED = 11,
  HEARSAY_FORKED = 12,
  HEARSAY_EVICTED = 13,
  HEARSAY_BAD_CONFIG = 14,
  HEARSAY_INCOMPATIBLE = 15,
  HEARSAY_SUPERSEDED = 16,
  HEARSAY_IO = 17, /* Running out of memory too. */
  /* This one may succeed later too. */
  HEARSAY_OUT_OF_REACH = 18,
  /* And these will not. */
  HEARSAY_UNSETTLED = 19,
  HEARSAY_UNANSWERED = 20
} hearsay_code;

/* Every `_name` call gives static text: the enumerator's C++ name, such as "no_room". */
const char* hearsay_code_name(hearsay_code code);
bool hearsay_retryable(hearsay_code code);
/* A sentence about this thread's last failure, valid until its next one. Empty before the first. */
const char* hearsay_last_error(void);

/* ---- Values (types.hpp) ---- */

typedef uint32_t hearsay_worker_id;
typedef uint16_t hearsay_machine_id;

/* Ordered by incarnation, then event. Incarnation 0 means that nothing is known. */
typedef struct hearsay_stamp {
  uint64_t incarnation;
  uint64_t event;
} hearsay_stamp;

/* Negative, 0 or positive as `a` is older than, the same as or newer than `b`. */
int hearsay_stamp_compare(hearsay_stamp a, hearsay_stamp b);

typedef enum hearsay_track {
  HEARSAY_TRACK_ORDINARY,
  HEARSAY_TRACK_URGENT,
  HEARSAY_TRACK_REPLY
} hearsay_track;
const char* hearsay_track_name(hearsay_track track);

typedef struct hearsay_message_id {
  hearsay_worker_id sender;
  hearsay_worker_id receiver;
  uint64_t incarnation;
  uint64_t number;
  hearsay_track track;
} hearsay_message_id;

/* ---- Workers (worker.hpp) ---- */

typedef enum hearsay_verdict {
  HEARSAY_NOTHING_NEWER,
  HEARSAY_NEWER,
  HEARSAY_CANNOT_TELL
} hearsay_verdict;

typedef struct hearsay_news_entry {
  hearsay_worker_id worker;
  hearsay_stamp before;
  hearsay_stamp after;
} hearsay_news_entry;

typedef struct hearsay_news {
  hearsay_verdict verdict;
  uint32_t count;
  bool exact;
  const hearsay_news_entry* entries; /* Valid as long as the payload. */
  size_t entry_count;
  bool entries_cut;
} hearsay_news;

typedef struct hearsay_message {
  hearsay_message_id id;
  hearsay_worker_id sender;
  hearsay_stamp stamp;
  uint64_t send_count;
  hearsay_news news;
  /* Valid until the next receive that covers its track, or destroy. Copy it before a fork. */
  const void* payload;
  size_t size;
  bool may_have_expired;
  bool is_request;
  uint64_t tag;
  int64_t waited_ns;
  uint64_t reserved[4]; /* Zero. Later versions put their fields here. */
} hearsay_message;

typedef struct hearsay_reply {
  const void* payload;
  size_t size;
  hearsay_stamp stamp;
} hearsay_reply;

typedef enum hearsay_from {
  HEARSAY_FROM_ANY,
  HEARSAY_FROM_ORDINARY,
  HEARSAY_FROM_URGENT
} hearsay_from;

typedef enum hearsay_fate {
  HEARSAY_DELIVERED,
  HEARSAY_NOT_DELIVERED,
  HEARSAY_UNKNOWN
} hearsay_fate;
const char* hearsay_fate_name(hearsay_fate fate);

typedef struct hearsay_outcome {
  hearsay_message_id first;
  hearsay_message_id last;
  hearsay_fate fate;
} hearsay_outcome;

typedef struct hearsay_outcomes {
  const hearsay_outcome* items;
  size_t count;
} hearsay_outcomes;

typedef struct hearsay_stats {
  uint64_t sent;
  uint64_t received;
  uint64_t refused;
  uint64_t unread;
  uint64_t send_buffer_bytes;
  uint64_t send_buffer_capacity;
  uint64_t shared_memory_bytes;
} hearsay_stats;

typedef enum hearsay_confirm {
  HEARSAY_CONFIRM_ONE_AT_A_TIME,
  HEARSAY_CONFIRM_MANUAL,
  HEARSAY_CONFIRM_INDIVIDUAL
} hearsay_confirm;

/* What makes `hearsay_worker_fd` readable. Combine with `|`. */
enum {
  HEARSAY_MESSAGES = 1,
  HEARSAY_OUTCOMES = 2,
  HEARSAY_ROOM = 4,
  HEARSAY_FLUSH = 8,
  HEARSAY_ORDINARY_MESSAGES = 16,
  HEARSAY_URGENT_MESSAGES = 32,
  HEARSAY_REPLIES = 64,
  HEARSAY_WATCHED_OUTCOMES = 128
};

/* `fleet` is the path of the fleet file or the run folder. `timeout_ns` is how long to wait for the
 * agent. */
hearsay_code hearsay_worker_open(const char* fleet, const char* name, hearsay_confirm confirm,
                                 int64_t timeout_ns, hearsay_worker** worker);
/* The same, for a worker that wants these third parties named in its news. With `news_about` null,
 * it wants all. */
hearsay_code hearsay_worker_open_with_news(const char* fleet, const char* name,
                                           hearsay_confirm confirm, int64_t timeout_ns,
                                           const char* const* news_about, size_t count,
                                           hearsay_worker** worker);
/* A worker that has moved opens only once its old machine has evicted it. This flag states that the
 * old machine is off. If it is not, the worker can be open on both, and read out of order. */
enum { HEARSAY_TAKE_OVER = 1 };
/* Fails back what an earlier incarnation left unread, which this one would otherwise take over. */
enum { HEARSAY_FRESH_QUEUE = 2 };
/* Adds the name to the fleet if it is new, or moves the worker here unless it runs elsewhere. */
enum { HEARSAY_JOIN = 4 };
/* Its news names every third party, whatever `news_about` is. */
enum { HEARSAY_NEWS_ABOUT_ALL = 8 };
/* Later versions add fields at the end, for which zero is the default. So clear the whole, and set
 * `size` to its sizeof. A library refuses fields that it does not know, unless they are zero. */
typedef struct hearsay_worker_options {
  size_t size;
  const char* fleet;
  const char* name;
  hearsay_confirm confirm;
  unsigned flags; /* A sum of those above. */
  int64_t timeout_ns;
  const char* const* news_about;
  size_t news_about_count;
  const char* group; /* May be null. */
} hearsay_worker_options;
hearsay_code hearsay_worker_open_with(const hearsay_worker_options* options,
                                      hearsay_worker** worker);
hearsay_code hearsay_worker_leave_group(hearsay_worker* worker, int64_t timeout_ns);
/* Has the close also remove the worker from the fleet, with its saved state. */
void hearsay_worker_retire_at_close(hearsay_worker* worker);
/* Flushes and ends the incarnation, and confirms nothing. The handle must still be destroyed. */
hearsay_code hearsay_worker_close(hearsay_worker* worker, int64_t timeout_ns);
/* Without a close, this ends the incarnation as a crash would, and confirms nothing. */
void hearsay_worker_destroy(hearsay_worker* worker);

hearsay_worker_id hearsay_worker_self(const hearsay_worker* worker);
uint64_t hearsay_worker_incarnation(const hearsay_worker* worker);
size_t hearsay_worker_max_message_bytes(const hearsay_worker* worker);
size_t hearsay_worker_max_urgent_bytes(const hearsay_worker* worker);
/* A view of the same worker, which lives as long as it does. */
hearsay_queries* hearsay_worker_queries(hearsay_worker* worker);

/* `id` may be null. */
hearsay_code hearsay_worker_try_send(hearsay_worker* worker, hearsay_worker_id peer,
                                     const void* payload, size_t size, hearsay_message_id* id);
hearsay_code hearsay_worker_send(hearsay_worker* worker, hearsay_worker_id peer,
                                 const void* payload, size_t size, int64_t timeout_ns,
                                 hearsay_message_id* id);
/* `send`, of a message that expires `lifetime_ns` from now, or never if that is negative. */
hearsay_code hearsay_worker_send_expiring(hearsay_worker* worker, hearsay_worker_id peer,
                                          const void* payload, size_t size, int64_t timeout_ns,
                                          int64_t lifetime_ns, hearsay_message_id* id);

typedef struct hearsay_sent {
  hearsay_code code;
  hearsay_message_id id; /* If the code is HEARSAY_OK. */
} hearsay_sent;
/* Writes one result for each peer whatever it returns, and returns the first refusal's code. With a
 * timeout of 0, a full channel gives HEARSAY_NO_ROOM. `lifetime_ns` is as above. */
hearsay_code hearsay_worker_send_to_all(hearsay_worker* worker, const hearsay_worker_id* peers,
                                        size_t count, const void* payload, size_t size,
                                        int64_t timeout_ns, int64_t lifetime_ns,
                                        hearsay_sent* results);

/* Later versions add fields at the end, for which zero is the default. So clear the whole, and set
 * `size` to its sizeof. A library refuses fields that it does not know, unless they are zero. */
typedef struct hearsay_send_options {
  size_t size;
  uint64_t flags;      /* A sum of those below. */
  int64_t lifetime_ns; /* With HEARSAY_SEND_EXPIRING. */
  uint64_t tag;
} hearsay_send_options;
/* With the third in place of the first, `lifetime_ns` is the moment of expiry on CLOCK_MONOTONIC. A
 * pause of the caller cannot put that off. */
enum { HEARSAY_SEND_EXPIRING = 1, HEARSAY_SEND_URGENT = 2, HEARSAY_SEND_EXPIRING_AT = 4 };
/* The calls above, with all options. `options` may be null. */
hearsay_code hearsay_worker_try_send_with(hearsay_worker* worker, hearsay_worker_id peer,
                                          const void* payload, size_t size,
                                          const hearsay_send_options* options,
                                          hearsay_message_id* id);
hearsay_code hearsay_worker_send_with(hearsay_worker* worker, hearsay_worker_id peer,
                                      const void* payload, size_t size, int64_t timeout_ns,
                                      const hearsay_send_options* options, hearsay_message_id* id);
hearsay_code hearsay_worker_send_to_all_with(hearsay_worker* worker, const hearsay_worker_id* peers,
                                             size_t count, const void* payload, size_t size,
                                             int64_t timeout_ns,
                                             const hearsay_send_options* options,
                                             hearsay_sent* results);

/* `timeout_ns` sets the request's deadline in both. The second never waits. */
hearsay_code hearsay_worker_request(hearsay_worker* worker, hearsay_worker_id peer,
                                    const void* payload, size_t size, int64_t timeout_ns,
                                    uint64_t tag, const hearsay_reply** reply);
hearsay_code hearsay_worker_try_request(hearsay_worker* worker, hearsay_worker_id peer,
                                        const void* payload, size_t size, int64_t timeout_ns,
                                        uint64_t tag, hearsay_message_id* request);
/* These two give HEARSAY_EMPTY while the request stays open. */
hearsay_code hearsay_worker_wait_for_reply(hearsay_worker* worker, hearsay_message_id request,
                                           int64_t timeout_ns, const hearsay_reply** reply);
hearsay_code hearsay_worker_try_take_reply(hearsay_worker* worker, hearsay_message_id request,
                                           const hearsay_reply** reply);
void hearsay_worker_cancel_request(hearsay_worker* worker, hearsay_message_id request);
hearsay_code hearsay_worker_reply(hearsay_worker* worker, hearsay_message_id request,
                                  const void* payload, size_t size, int64_t timeout_ns);
hearsay_code hearsay_worker_try_reply(hearsay_worker* worker, hearsay_message_id request,
                                      const void* payload, size_t size);

hearsay_code hearsay_worker_try_receive(hearsay_worker* worker, hearsay_message* message);
hearsay_code hearsay_worker_receive(hearsay_worker* worker, int64_t timeout_ns,
                                    hearsay_message* message);
hearsay_code hearsay_worker_try_receive_from(hearsay_worker* worker, hearsay_from from,
                                             hearsay_message* message);
hearsay_code hearsay_worker_receive_from(hearsay_worker* worker, hearsay_from from,
                                         int64_t timeout_ns, hearsay_message* message);
/* Settle each message by one of these three. Only the first gives HEARSAY_DELIVERED. */
hearsay_code hearsay_worker_confirm(hearsay_worker* worker, hearsay_message_id id);
hearsay_code hearsay_worker_reject(hearsay_worker* worker, hearsay_message_id id);
/* `reject` with no id. */
hearsay_code hearsay_worker_reject_all(hearsay_worker* worker);
/* `stamp` may be null. */
hearsay_code hearsay_worker_tick(hearsay_worker* worker, hearsay_stamp* stamp);
hearsay_code hearsay_worker_busy_for(hearsay_worker* worker, int64_t span_ns);

hearsay_code hearsay_worker_outcomes(hearsay_worker* worker, const hearsay_outcomes** outcomes);
hearsay_code hearsay_worker_dismiss(hearsay_worker* worker, hearsay_outcome outcome);
bool hearsay_worker_earlier_outcomes_lost(const hearsay_worker* worker);
void hearsay_worker_dismiss_lost_outcomes(hearsay_worker* worker);
/* `Drain::last_on_machine`, and `Drain::for_successor`. */
void hearsay_worker_stop_receiving(hearsay_worker* worker);
void hearsay_worker_stop_for_successor(hearsay_worker* worker);
hearsay_code hearsay_worker_stop_receiving_from(hearsay_worker* worker, hearsay_from from);
hearsay_code hearsay_worker_stop_for_successor_from(hearsay_worker* worker, hearsay_from from);
hearsay_code hearsay_worker_set_queue_grace(hearsay_worker* worker, int64_t grace_ns);
hearsay_code hearsay_worker_left_unsettled(hearsay_worker* worker, const hearsay_outcomes** ranges);
hearsay_code hearsay_worker_wait_for_outcome(hearsay_worker* worker, hearsay_message_id id,
                                             int64_t timeout_ns, hearsay_fate* fate);
hearsay_code hearsay_worker_flush(hearsay_worker* worker, int64_t timeout_ns);
int hearsay_worker_fd(hearsay_worker* worker, unsigned interest);
hearsay_stats hearsay_worker_stats(hearsay_worker* worker);

/* ---- For event loops and bindings (stepwise.hpp) ---- */

hearsay_code hearsay_worker_wait_for_message(hearsay_worker* worker, int64_t timeout_ns);
hearsay_code hearsay_worker_wait_for_message_from(hearsay_worker* worker, hearsay_from from,
                                                  int64_t timeout_ns);
/* `timeout_ns` is for the wait for room. The options' expiry is the request's deadline. */
hearsay_code hearsay_worker_send_request(hearsay_worker* worker, hearsay_worker_id peer,
                                         const void* payload, size_t size, int64_t timeout_ns,
                                         const hearsay_send_options* options,
                                         hearsay_message_id* request);
hearsay_code hearsay_worker_wait_for_result(hearsay_worker* worker, hearsay_message_id request,
                                            int64_t timeout_ns);
/* HEARSAY_EMPTY if there is none. */
hearsay_code hearsay_worker_next_finished_request(hearsay_worker* worker,
                                                  hearsay_message_id* request);
/* Both give HEARSAY_EMPTY if there is none. */
hearsay_code hearsay_worker_watch_outcome(hearsay_worker* worker, hearsay_message_id id,
                                          hearsay_fate* fate);
hearsay_code hearsay_worker_next_watched_outcome(hearsay_worker* worker, hearsay_message_id* id);
void hearsay_worker_unwatch_outcome(hearsay_worker* worker, hearsay_message_id id);
unsigned hearsay_worker_ready(hearsay_worker* worker, unsigned interest);
void hearsay_worker_shorten_waits(hearsay_worker* worker);
/* Give each send of such a wait a timeout above 0, or it keeps no place in line for room. */
void hearsay_worker_count_refusals(hearsay_worker* worker, uint64_t count);
hearsay_code hearsay_worker_flush_first(hearsay_worker* worker, uint64_t count, int64_t timeout_ns);
bool hearsay_worker_has_unsettled(hearsay_worker* worker);
bool hearsay_worker_has_unsettled_from(hearsay_worker* worker, hearsay_from from);
void hearsay_worker_begin_close(hearsay_worker* worker);
hearsay_code hearsay_worker_try_retire(hearsay_worker* worker);
/* However short its timeout, an open or a `leave_group` gives a running agent over a second to
 * answer. Meanwhile it asks the calling thread's interrupter every 10 ms, with no lock held, and
 * ends that attempt with HEARSAY_NO_AGENT if it says true. What was asked for may still be done.
 * `hearsay_query_freshest_exact` asks it too, and ends in the same way. */
typedef struct hearsay_interrupter {
  bool (*has_given_up)(void* context); /* May be null. */
  void* context;
} hearsay_interrupter;
/* Returns the one before. */
hearsay_interrupter hearsay_set_interrupter(hearsay_interrupter interrupter);

/* ---- Answers (answers.hpp) ---- */

typedef struct hearsay_member {
  hearsay_worker_id id;
  const char* name;
  hearsay_machine_id machine;
  const char* machine_name;
  const char* zone; /* These two are empty if it has none. */
  const char* group;
  bool draining;
} hearsay_member;

typedef struct hearsay_members {
  const hearsay_member* items;
  size_t count;
} hearsay_members;

typedef struct hearsay_owners {
  const hearsay_worker_id* workers;
  size_t count;
  uint64_t version;
} hearsay_owners;
/* Later versions may add reasons. */
typedef enum hearsay_doubt {
  HEARSAY_DOUBT_NONE,
  HEARSAY_DOUBT_OWN_AGENT,
  HEARSAY_DOUBT_MINORITY,
  HEARSAY_DOUBT_AWAITED,
  HEARSAY_DOUBT_EXCLUDED,
  HEARSAY_DOUBT_FORGOTTEN,
  HEARSAY_DOUBT_UNKNOWN_WORKER,
  HEARSAY_DOUBT_KEEPER,
  HEARSAY_DOUBT_DISTANCE
} hearsay_doubt;
const char* hearsay_doubt_name(hearsay_doubt doubt);

typedef struct hearsay_coverage {
  uint32_t machines_heard;
  uint32_t machines;
  int64_t agent_age_ns;
  bool reliable;
  bool reliable_in_view;
  hearsay_doubt doubt;
} hearsay_coverage;

typedef struct hearsay_claim {
  uint64_t incarnation;
  hearsay_stamp stamp;
  int64_t age_ns;
} hearsay_claim;

typedef struct hearsay_holder {
  hearsay_worker_id worker;
  uint64_t incarnation;
  hearsay_stamp stamp;
  int64_t age_ns;
  uint64_t send_count;
  int64_t feed_age_ns;
  bool behind;
} hearsay_holder;

typedef struct hearsay_ranking {
  hearsay_holder items[4];
  size_t count;
} hearsay_ranking;

typedef struct hearsay_freshest {
  hearsay_worker_id subject;
  hearsay_ranking holders;
  hearsay_ranking readers;
  hearsay_ranking keepers;
  hearsay_coverage coverage;
  hearsay_holder lost_reader; /* Its incarnation is 0 if there is none. */
  uint64_t earlier;
  uint32_t machines_behind;
} hearsay_freshest;

typedef struct hearsay_freshest_all {
  const hearsay_freshest* items;
  size_t count;
} hearsay_freshest_all;

typedef struct hearsay_exact_freshest {
  hearsay_freshest answer;
  const hearsay_machine_id* unanswered;
  size_t unanswered_count;
} hearsay_exact_freshest;

typedef struct hearsay_freshest_options {
  const hearsay_worker_id* exclude;
  size_t exclude_count;
  bool previous_incarnation;
  uint64_t incarnation; /* Unless 0, ask about exactly this one. */
} hearsay_freshest_options;

typedef enum hearsay_cause {
  HEARSAY_CAUSE_NONE,
  HEARSAY_CAUSE_NEVER_STARTED,
  HEARSAY_CAUSE_CLOSED,
  HEARSAY_CAUSE_CRASHED,
  HEARSAY_CAUSE_STALLED,
  HEARSAY_CAUSE_MACHINE_UNHEARD
} hearsay_cause;
const char* hearsay_cause_name(hearsay_cause cause);

typedef struct hearsay_presence {
  hearsay_worker_id worker;
  uint64_t incarnation;
  hearsay_cause cause;
  int64_t silent_for_ns;
  int64_t unheard_for_ns;
  uint32_t restarts;
  uint64_t unread;
  bool optional;
  bool is_silent; /* It has a cause, and is not an optional worker that is closed or unstarted. */
  int64_t report_age_ns; /* Since its own agent wrote the report that this rests on. */
} hearsay_presence;

typedef enum hearsay_silence { HEARSAY_SILENCE_LIFE, HEARSAY_SILENCE_STATE } hearsay_silence;

typedef struct hearsay_silent {
  const hearsay_presence* workers;
  size_t count;
  hearsay_coverage coverage;
} hearsay_silent;

typedef struct hearsay_known_by {
  hearsay_stamp least;
  hearsay_stamp most;
  const hearsay_worker_id* lagging;
  size_t lagging_count;
  hearsay_coverage coverage;
  int64_t age_ns;
} hearsay_known_by;

typedef enum hearsay_change_kind {
  HEARSAY_WENT_SILENT,
  HEARSAY_CAME_BACK,
  HEARSAY_STARTED,
  HEARSAY_RESTARTED,
  HEARSAY_MISSED,
  HEARSAY_OPTIONAL_CLOSED
} hearsay_change_kind;
const char* hearsay_change_kind_name(hearsay_change_kind kind);

typedef struct hearsay_change {
  hearsay_change_kind kind;
  hearsay_worker_id worker;
  uint64_t incarnation;
  hearsay_cause cause;
  int64_t age_ns;
} hearsay_change;

/* ---- Backlogs, crash loops and incidents (health.hpp) ---- */

typedef struct hearsay_feeder {
  hearsay_worker_id sender;
  uint64_t unread;
} hearsay_feeder;

typedef struct hearsay_backlog {
  hearsay_worker_id worker;
  uint64_t unread;
  int64_t oldest_unread_ns;
  int64_t growth;
  uint32_t senders;
  const hearsay_feeder* feeders;
  size_t feeder_count;
  int64_t growth_per_minute;
  int64_t report_age_ns;
} hearsay_backlog;

typedef struct hearsay_crash_loop {
  hearsay_worker_id worker;
  uint32_t crashes;
  int64_t first_age_ns;
  int64_t last_age_ns;
} hearsay_crash_loop;

typedef struct hearsay_busy {
  hearsay_worker_id worker;
  int64_t remaining_ns;
} hearsay_busy;

typedef enum hearsay_incident_kind {
  HEARSAY_INCIDENT_CRASHED,
  HEARSAY_INCIDENT_CLOSED,
  HEARSAY_INCIDENT_STALLED,
  HEARSAY_INCIDENT_RESUMED,
  HEARSAY_INCIDENT_RESTARTED,
  HEARSAY_INCIDENT_MACHINE_LOST,
  HEARSAY_INCIDENT_MACHINE_BACK
} hearsay_incident_kind;
const char* hearsay_incident_kind_name(hearsay_incident_kind kind);

typedef struct hearsay_incident {
  hearsay_incident_kind kind;
  uint32_t subject; /* A machine's id for the last two kinds, and else a worker's. */
  uint32_t times;
  int64_t age_ns;
  int64_t first_age_ns;
} hearsay_incident;

typedef enum hearsay_holdup {
  HEARSAY_HOLDUP_READER,
  HEARSAY_HOLDUP_ROOM,
  HEARSAY_HOLDUP_WINDOW,
  HEARSAY_HOLDUP_ROUTE,
  HEARSAY_HOLDUP_STARVED_MACHINE
} hearsay_holdup;
const char* hearsay_holdup_name(hearsay_holdup holdup);

typedef struct hearsay_slowness {
  hearsay_worker_id receiver;
  hearsay_worker_id sender;
  hearsay_holdup holdup;
  hearsay_machine_id machine;
  uint32_t percent;
  int64_t wait_ns;
} hearsay_slowness;

typedef enum hearsay_state_obstacle {
  HEARSAY_STATE_OBSTACLE_NONE,
  HEARSAY_STATE_OBSTACLE_NO_RECORD,
  HEARSAY_STATE_OBSTACLE_TOO_FEW_WITNESSES,
  HEARSAY_STATE_OBSTACLE_SET_OUT_OF_REACH,
  HEARSAY_STATE_OBSTACLE_TOO_FEW_MACHINES,
  HEARSAY_STATE_OBSTACLE_WORKER_NOT_RECORDED,
  HEARSAY_STATE_OBSTACLE_SLOW_MACHINE,
  HEARSAY_STATE_OBSTACLE_LOG_DAMAGED,
  HEARSAY_STATE_OBSTACLE_KEPT_AS_LOG
} hearsay_state_obstacle;
const char* hearsay_state_obstacle_name(hearsay_state_obstacle obstacle);

typedef struct hearsay_saving_trouble {
  hearsay_worker_id worker;
  hearsay_state_obstacle obstacle;
  const hearsay_machine_id* awaited;
  size_t awaited_count;
} hearsay_saving_trouble;

typedef struct hearsay_health {
  const hearsay_backlog* backlogs;
  size_t backlog_count;
  const hearsay_crash_loop* crash_loops;
  size_t crash_loop_count;
  const hearsay_busy* busy;
  size_t busy_count;
  const hearsay_incident* history;
  size_t incident_count;
  hearsay_coverage coverage;
  const hearsay_slowness* slow;
  size_t slow_count;
  const hearsay_saving_trouble* saving;
  size_t saving_count;
} hearsay_health;

/* ---- The agent's status (status.hpp) ---- */

typedef enum hearsay_agent_state {
  HEARSAY_AGENT_STOPPED,
  HEARSAY_AGENT_WAITING,
  HEARSAY_AGENT_RUNNING
} hearsay_agent_state;
const char* hearsay_agent_state_name(hearsay_agent_state state);

typedef enum hearsay_link_state {
  HEARSAY_LINK_DOWN,
  HEARSAY_LINK_CONNECTING,
  HEARSAY_LINK_UP,
  HEARSAY_LINK_SUSPECT
} hearsay_link_state;
const char* hearsay_link_state_name(hearsay_link_state state);

typedef struct hearsay_link_status {
  hearsay_machine_id machine;
  hearsay_link_state state;
  int64_t round_trip_ns;
  uint64_t queued_bytes;
} hearsay_link_status;

typedef struct hearsay_machine_status {
  hearsay_machine_id machine;
  bool witness;
  bool heard;
  int64_t unheard_for_ns;
  uint8_t hops;
  hearsay_machine_id next_hop;
} hearsay_machine_status;

typedef struct hearsay_queue_status {
  hearsay_worker_id worker;
  uint64_t unread;
  int64_t oldest_unread_ns;
  uint64_t spilled_bytes;
  uint64_t send_buffer_bytes;
  uint64_t refusals;
} hearsay_queue_status;

typedef enum hearsay_obstacle {
  HEARSAY_OBSTACLE_RECEIVER_NOT_RUNNING,
  HEARSAY_OBSTACLE_RECEIVER_UNREACHABLE,
  HEARSAY_OBSTACLE_RECEIVER_FULL,
  HEARSAY_OBSTACLE_RECEIVER_STOPPING,
  HEARSAY_OBSTACLE_OUTCOMES_UNREAD
} hearsay_obstacle;
const char* hearsay_obstacle_name(hearsay_obstacle obstacle);

typedef struct hearsay_stuck_channel {
  hearsay_worker_id sender;
  hearsay_worker_id receiver;
  hearsay_obstacle obstacle;
  int64_t stuck_for_ns;
  uint64_t waiting;
} hearsay_stuck_channel;

typedef struct hearsay_metric {
  const char* name;
  const char* help;
  bool is_counter;
  uint64_t value;
} hearsay_metric;

typedef struct hearsay_status {
  hearsay_machine_id machine;
  hearsay_agent_state state;
  int32_t pid;
  hearsay_coverage coverage;
  int64_t event_resolution_ns;
  const hearsay_machine_id* waiting_for;
  size_t waiting_for_count;
  const hearsay_link_status* links;
  size_t link_count;
  const hearsay_machine_status* machines;
  size_t machine_count;
  const hearsay_queue_status* queues;
  size_t queue_count;
  const hearsay_stuck_channel* stuck;
  size_t stuck_count;
  const hearsay_metric* metrics;
  size_t metric_count;
  const char* version;
  hearsay_state_obstacle state_obstacle; /* What holds up the repair of a set here. */
  const hearsay_machine_id* state_awaited;
  size_t state_awaited_count;
} hearsay_status;

/* ---- Observers, queries and watches (observer.hpp) ---- */

/* `machine` may be null: then it is the first in the fleet file that is running on this host. */
hearsay_code hearsay_observer_open(const char* fleet, const char* machine, int64_t timeout_ns,
                                   hearsay_observer** observer);
void hearsay_observer_destroy(hearsay_observer* observer);
/* A view of the same observer, which lives as long as it does. */
hearsay_queries* hearsay_observer_queries(hearsay_observer* observer);

hearsay_stamp hearsay_query_knows(hearsay_queries* queries, hearsay_worker_id q);
/* `knows(p, q)`: the newest event of `q` that I know `p` knows of. */
hearsay_claim hearsay_query_knows_that(hearsay_queries* queries, hearsay_worker_id p,
                                       hearsay_worker_id q);
/* `options` may be null. */
hearsay_code hearsay_query_freshest(hearsay_queries* queries, hearsay_worker_id q,
                                    const hearsay_freshest_options* options,
                                    hearsay_freshest* answer);
hearsay_code hearsay_query_freshest_all(hearsay_queries* queries,
                                        const hearsay_freshest_options* options,
                                        const hearsay_freshest_all** answer);
hearsay_code hearsay_query_freshest_exact(hearsay_queries* queries, hearsay_worker_id q,
                                          const hearsay_freshest_options* options,
                                          int64_t timeout_ns,
                                          const hearsay_exact_freshest** answer);
hearsay_code hearsay_query_silent(hearsay_queries* queries, int64_t threshold_ns,
                                  hearsay_silence kind, const hearsay_silent** answer);
hearsay_presence hearsay_query_presence(hearsay_queries* queries, hearsay_worker_id q);
hearsay_code hearsay_query_known_by(hearsay_queries* queries, const hearsay_worker_id* group,
                                    size_t group_count, hearsay_worker_id q,
                                    const hearsay_known_by** answer);
hearsay_code hearsay_query_members(hearsay_queries* queries, const hearsay_members** answer);
/* `members(group)`. */
hearsay_code hearsay_query_group(hearsay_queries* queries, const char* group,
                                 const hearsay_members** answer);
hearsay_code hearsay_query_owners(hearsay_queries* queries, const char* group, const char* key,
                                  size_t key_size, size_t count, const hearsay_owners** answer);
hearsay_code hearsay_query_find(hearsay_queries* queries, const char* name, hearsay_worker_id* id);
hearsay_coverage hearsay_query_coverage(hearsay_queries* queries);
hearsay_code hearsay_query_health(hearsay_queries* queries, const hearsay_health** answer);
hearsay_code hearsay_query_status(hearsay_queries* queries, const hearsay_status** answer);

hearsay_code hearsay_watch_open(hearsay_queries* queries, hearsay_watch** watch);
void hearsay_watch_destroy(hearsay_watch* watch);
/* Fails with HEARSAY_EMPTY if the reader has caught up. */
hearsay_code hearsay_watch_try_next(hearsay_watch* watch, hearsay_change* change);
hearsay_code hearsay_watch_next(hearsay_watch* watch, int64_t timeout_ns, hearsay_change* change);
int hearsay_watch_fd(const hearsay_watch* watch);

/* ---- Kept and published state (state.hpp) ---- */

typedef struct hearsay_state {
  hearsay_worker_id worker;
  hearsay_stamp stamp;
  const void* bytes; /* May be null if `size` is 0. Null if they were not asked for. */
  size_t size;
  hearsay_machine_id source;
  uint32_t copies;
  hearsay_stamp newer;
  bool out_of_reach;
  const hearsay_machine_id* kept_on; /* The machines that `copies` counts. */
  size_t kept_on_count;
  const uint64_t* incarnations; /* Those of which a version is kept in reach, newest first. */
  size_t incarnation_count;
  hearsay_state_obstacle obstacle; /* Why it is `out_of_reach`. */
  const hearsay_machine_id* awaited;
  size_t awaited_count;
} hearsay_state;

/* A stamp of zeros lets go. */
hearsay_code hearsay_worker_hold(hearsay_worker* worker, hearsay_worker_id q, hearsay_stamp stamp);
/* The state's stamp is zeros if none was saved. */
hearsay_code hearsay_worker_resume(hearsay_worker* worker, int64_t timeout_ns,
                                   const hearsay_state** state);
/* The same in steps: a snapshot of one state, whose `next` goes on after HEARSAY_TIMED_OUT. */
hearsay_code hearsay_worker_begin_resume(hearsay_worker* worker, hearsay_snapshot** snapshot);
/* `stamp` may be null. */
hearsay_code hearsay_worker_publish(hearsay_worker* worker, const void* state, size_t size,
                                    hearsay_stamp* stamp);
hearsay_code hearsay_worker_wait_for_copies(hearsay_worker* worker, hearsay_stamp version,
                                            int64_t timeout_ns);
/* An `incarnation` of 0 asks for the newest state of all. */
hearsay_code hearsay_query_fetch(hearsay_queries* queries, hearsay_worker_id q,
                                 uint64_t incarnation, int64_t timeout_ns,
                                 const hearsay_state** state);
/* A `count` of 0 asks about every worker. It must not be read once `queries` is gone. */
hearsay_code hearsay_snapshot_open(hearsay_queries* queries, const hearsay_worker_id* workers,
                                   size_t count, uint64_t incarnation, hearsay_snapshot** snapshot);
/* The same, but gives only each version's stamp, size and machines. */
hearsay_code hearsay_snapshot_open_without_bytes(hearsay_queries* queries,
                                                 const hearsay_worker_id* workers, size_t count,
                                                 uint64_t incarnation, hearsay_snapshot** snapshot);
/* Fails with HEARSAY_EMPTY once each worker has had its turn. */
hearsay_code hearsay_snapshot_next(hearsay_snapshot* snapshot, int64_t timeout_ns,
                                   const hearsay_state** state);
void hearsay_snapshot_destroy(hearsay_snapshot* snapshot);

/* ---- State as a log (log.hpp) ---- */

/* For one thread at a time. Once its worker or observer is gone, it may only be destroyed. */
typedef struct hearsay_state_log hearsay_state_log;
enum { HEARSAY_MOST_RECORD_BYTES = 512 << 10 };

/* These two do not wait. The first `stamp`, `next` or `append` does, until the commit is sure, and
 * fails as the C++ call would. After a timeout, the next goes on. `replaces` may be null, and
 * `incarnation` is as for a fetch. */
hearsay_code hearsay_worker_open_log(hearsay_worker* worker, const hearsay_stamp* replaces,
                                     hearsay_state_log** log);
hearsay_code hearsay_query_read_log(hearsay_queries* queries, hearsay_worker_id q,
                                    uint64_t incarnation, hearsay_state_log** log);
void hearsay_log_destroy(hearsay_state_log* log);
/* Of the commit that it reads, or zeros if none was saved. `stamp` may be null. */
hearsay_code hearsay_log_stamp(hearsay_state_log* log, int64_t timeout_ns, hearsay_stamp* stamp);
/* The record is valid until the next call. Fails with HEARSAY_EMPTY after the last. */
hearsay_code hearsay_log_next(hearsay_state_log* log, int64_t timeout_ns, const void** record,
                              size_t* size);
/* The rest are for a worker's own log, and otherwise fail with HEARSAY_INVALID_ARGUMENT. */
hearsay_code hearsay_log_append(hearsay_state_log* log, const void* record, size_t size,
                                int64_t timeout_ns);
/* `stamp` may be null. */
hearsay_code hearsay_log_commit(hearsay_state_log* log, hearsay_stamp* stamp);
bool hearsay_log_wants_rewrite(const hearsay_state_log* log);
hearsay_code hearsay_log_begin_rewrite(hearsay_state_log* log);
hearsay_code hearsay_log_end_rewrite(hearsay_state_log* log);

/* ---- An agent in this process (agent.hpp). Not in libhearsay-client. ---- */

typedef enum hearsay_log_level {
  HEARSAY_LOG_INFO,
  HEARSAY_LOG_WARNING,
  HEARSAY_LOG_ERROR
} hearsay_log_level;
/* Called on the agent's thread. `line` is valid during the call. */
typedef void (*hearsay_log)(void* context, hearsay_log_level level, const char* line);

/* `log` may be null: then lines go to standard error. */
hearsay_code hearsay_agent_start(const char* fleet, const char* machine, hearsay_log log,
                                 void* context, hearsay_agent** agent);

/* For a machine that has no fleet file. Clear it, and set `size` to its sizeof. All after
 * `key_file` may stay zero, for their defaults. */
typedef struct hearsay_join_options {
  size_t size;
  const char* through;
  const char* key_file;
  const char* state_dir;
  const char* run_dir;
  const char* address;
  const char* listen;
  const char* metrics;
  const char* zone;
  uint64_t flags;
  int64_t timeout_ns;
  uint64_t agent_memory; /* This machine's bound in bytes, by default the member's or its last. */
} hearsay_join_options;
enum { HEARSAY_SHORT_LIVED = 1 };
hearsay_code hearsay_agent_join(const hearsay_join_options* options, const char* machine,
                                hearsay_log log, void* context, hearsay_agent** agent);

/* Safe in a signal handler. */
void hearsay_agent_stop(hearsay_agent* agent);
hearsay_code hearsay_agent_wait(hearsay_agent* agent, int64_t timeout_ns);
/* Stops the agent and waits for its threads. */
void hearsay_agent_destroy(hearsay_agent* agent);

#ifdef __cplusplus
}
#endif

#endif
