/* One message from w0 to w1, on the fleet in the current folder. */
#include <hearsay/hearsay.h>
#include <stdio.h>
#include <stdlib.h>

static void must(hearsay_code code) {
  if (code == HEARSAY_OK) return;
  fprintf(stderr, "%s: %s\n", hearsay_code_name(code), hearsay_last_error());
  exit(1);
}

int main(void) {
  const int64_t timeout = 60 * HEARSAY_SECOND;
  hearsay_worker* sender = NULL;
  hearsay_worker* receiver = NULL;
  must(hearsay_worker_open("fleet.toml", "w0", HEARSAY_CONFIRM_ONE_AT_A_TIME, timeout, &sender));
  must(hearsay_worker_open("fleet.toml", "w1", HEARSAY_CONFIRM_ONE_AT_A_TIME, timeout, &receiver));

  hearsay_stamp before;
  must(hearsay_worker_tick(sender, &before));
  must(hearsay_worker_send(sender, hearsay_worker_self(receiver), "hello", 5, timeout, NULL));

  hearsay_message message;
  must(hearsay_worker_receive(receiver, timeout, &message));
  const hearsay_stamp known = hearsay_query_knows(hearsay_worker_queries(receiver), message.sender);
  printf("%.*s %s ", (int)message.size, (const char*)message.payload,
         hearsay_stamp_compare(known, before) >= 0 ? "known" : "unknown");
  must(hearsay_worker_confirm(receiver, message.id));
  must(hearsay_worker_close(receiver, timeout));
  must(hearsay_worker_close(sender, timeout));

  const hearsay_outcomes* outcomes = NULL;
  must(hearsay_worker_outcomes(sender, &outcomes));
  puts(outcomes->count == 1 ? hearsay_fate_name(outcomes->items[0].fate) : "?");
  hearsay_free(outcomes);
  hearsay_worker_destroy(receiver);
  hearsay_worker_destroy(sender);
  return 0;
}
