/* The same as lines.cpp, in C. */
#define _POSIX_C_SOURCE 200809L
#include <hearsay/hearsay.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static void check(hearsay_code code) {
  if (code == HEARSAY_OK) return;
  fprintf(stderr, "%s\n", hearsay_last_error());
  exit(1);
}

static void append_lines(hearsay_worker* worker, hearsay_state_log* log) {
  char* line = NULL;
  size_t room = 0;
  for (ssize_t size = 0; (size = getline(&line, &room, stdin)) > 0;)
    check(hearsay_log_append(log, line, (size_t)size - 1, HEARSAY_FOREVER));
  free(line);
  hearsay_stamp version;
  check(hearsay_log_commit(log, &version));
  check(hearsay_worker_wait_for_copies(worker, version, HEARSAY_FOREVER));
}

static void print_lines(hearsay_state_log* log) {
  const void* record = NULL;
  size_t size = 0;
  hearsay_code code = HEARSAY_OK;
  while ((code = hearsay_log_next(log, HEARSAY_FOREVER, &record, &size)) != HEARSAY_EMPTY) {
    check(code);
    fwrite(record, 1, size, stdout);
    putchar('\n');
  }
}

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  hearsay_worker* worker = NULL;
  hearsay_state_log* log = NULL;
  check(hearsay_worker_open(argv[2], "w0", HEARSAY_CONFIRM_MANUAL, HEARSAY_FOREVER, &worker));
  check(hearsay_worker_open_log(worker, NULL, &log));
  strcmp(argv[1], "append") == 0 ? append_lines(worker, log) : print_lines(log);
  hearsay_log_destroy(log);
  check(hearsay_worker_close(worker, HEARSAY_FOREVER));
  return 0;
}
