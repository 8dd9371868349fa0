#!/bin/bash
# Promises J5 (`next` may be repeated after `timed_out`, and is `io` only if the commit's pages are gone), J8 ("Nothing is lost: call again") and C18.
# Steps: no fault. A C program opens a saved log of 3 MB, and then takes from its own loop whatever records have come, with a timeout of 0.
# (a) It looks every 2.5 s. (b) On another machine it looks every 0.8 s, while a second process there reads a short log ten times a second.
# Each must have the whole log within 60 s: four or five looks would do. (a) gets nowhere, and is then told `io`: "the log's pages are not those that
# its head names". (b) mostly needs 70 looks or more. An `AsyncWorker` polls so too: with a task that kept its loop for 0.8 s at a time, opening
# and reading three records took 18 s, 27 s and twice over 30 s, where `resume` took 2 s. CONTROL=1 has both look every 0.2 s.
# Cause (read): (a) src/protocol/state/log_desks.cpp, `LogDesks::tick`, frees a desk's area 2 s after its last ask, though its answers still stand. So
# `LogReader::try_next` reads zeros, asks again, and gives up for good at the eighth time. (b) `LogReader::keep_desk`: a lease lasts 0.5 s, and every
# reader takes the first desk whose lease has run out, though three others are free. `Fetcher` has `patience_` for such clients.
# Not in CI: it takes nearly a minute.
. "$(dirname "$(realpath "$0")")/common.sh"
build poller <<'P'
#include <hearsay/hearsay.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
int main(int argc, char** argv) {
  hearsay_observer* observer; hearsay_state_log* log; const void* record; size_t size;
  if (hearsay_observer_open("fleet.toml", argv[1], 20 * HEARSAY_SECOND, &observer)) return 99;
  for (; argc == 2; hearsay_log_destroy(log), usleep(100000)) {  // The other reader.
    if (hearsay_query_read_log(hearsay_observer_queries(observer), 1, 0, &log)) return 99;
    while (hearsay_log_next(log, -1, &record, &size) == HEARSAY_OK) {}
  }
  if (hearsay_query_read_log(hearsay_observer_queries(observer), 0, 0, &log) || hearsay_log_stamp(log, 20 * HEARSAY_SECOND, NULL)) return 99;
  int records = 0, looks = 0; hearsay_code code = HEARSAY_TIMED_OUT;
  for (const time_t end = time(NULL) + 60; code == HEARSAY_TIMED_OUT && time(NULL) < end; ++looks) {
    usleep(1000 * atoi(getenv("CONTROL") ? "200" : argv[2]));
    while ((code = hearsay_log_next(log, 0, &record, &size)) == HEARSAY_OK) ++records;
  }
  printf("%d of 3000 records in %d looks, and then %s (%s)", records, looks, hearsay_code_name(code), hearsay_last_error());
  return records != 3000 || code != HEARSAY_EMPTY;
}
P
init --machines 3 --workers 2; agents 3
seq -f %01000.0f 3000 | timeout 40 "$H" log append --as w0 --timeout 30s >/dev/null && timeout 40 "$H" log append --as w1 short >/dev/null || exit 99
./poller m1 & PIDS+=($!); disown
timeout 100 ./poller m0 2500 >a & first=$!
timeout 100 ./poller m1 800 >b; second=$?; wait $first; first=$?
echo "(a) $(<a); (b) $(<b)"; ((first <= 1 && second <= 1)) || exit 99; ((first + second == 0))
