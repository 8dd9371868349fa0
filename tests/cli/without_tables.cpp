// Compiled with no unwind tables, so a walk of the stack ends here.
extern "C" void call_without_tables(void (*function)()) { function(); }
