/* Compiled with -fexceptions, so it has a table for its clean-up, though it can catch nothing. */
__attribute__((visibility("default"))) void call_with_clean_up(void (*function)(void));

static volatile int clean_ups;

static void clean_up(const int* count) { clean_ups += *count; }

void call_with_clean_up(void (*function)(void)) {
  __attribute__((cleanup(clean_up), unused)) const int count = 1;
  function();
}
