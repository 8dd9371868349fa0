/* One side of compare.py's load, through the C API. The receiver prints its rate, the sender 0. */
#include <hearsay/hearsay.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

static hearsay_code send_all(hearsay_worker* worker, long count, size_t size) {
  static const char payload[1 << 20];
  hearsay_worker_id peer = 0;
  hearsay_code code = hearsay_query_find(hearsay_worker_queries(worker), "w1", &peer);
  if (size > sizeof payload) return HEARSAY_TOO_LARGE;
  for (long sent = 0; sent < count && code == HEARSAY_OK; ++sent) {
    code = hearsay_worker_send(worker, peer, payload, size, HEARSAY_FOREVER, NULL);
  }
  puts("0");
  return code;
}

static hearsay_code take(hearsay_worker* worker) {
  hearsay_message message;
  const hearsay_code code = hearsay_worker_receive(worker, HEARSAY_FOREVER, &message);
  return code == HEARSAY_OK ? hearsay_worker_confirm(worker, message.id) : code;
}

static hearsay_code receive_all(hearsay_worker* worker, long count) {
  hearsay_code code = take(worker);
  const double started = now();
  for (long received = 1; received < count && code == HEARSAY_OK; ++received) {
    code = take(worker);
  }
  printf("%f\n", (double)(count - 1) / (now() - started));
  return code;
}

int main(int argc, char** argv) {
  if (argc != 5) {
    fputs("usage: c_stream send|receive FLEET MESSAGES BYTES\n", stderr);
    return 2;
  }
  const bool sending = strcmp(argv[1], "send") == 0;
  const long count = strtol(argv[3], NULL, 10);
  hearsay_worker* worker = NULL;
  hearsay_code code = hearsay_worker_open(
      argv[2], sending ? "w0" : "w1", HEARSAY_CONFIRM_ONE_AT_A_TIME, 10 * HEARSAY_SECOND, &worker);
  if (code == HEARSAY_OK) {
    code =
        sending ? send_all(worker, count, strtoul(argv[4], NULL, 10)) : receive_all(worker, count);
  }
  if (code == HEARSAY_OK) code = hearsay_worker_close(worker, HEARSAY_FOREVER);
  hearsay_worker_destroy(worker);
  if (code != HEARSAY_OK) fprintf(stderr, "c_stream: %s\n", hearsay_code_name(code));
  return code == HEARSAY_OK ? 0 : 1;
}
