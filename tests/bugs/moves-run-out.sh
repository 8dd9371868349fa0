#!/bin/bash
# Expected to fail: journal/bugs/moves-run-out.md
# Default settings, three machines. A worker saves state, and is then opened with `join` on two machines in turn.
# All 1,100 moves must succeed. CONTROL=1 saves nothing.
. "$(dirname "$0")/common.sh"
build p <<'E'
#include <hearsay/hearsay.hpp>
using namespace hearsay; using namespace std;
int main(int, char** v) { for (int i = 0; i <= 1100; ++i) {
    auto w = Worker::open({.fleet = v[1] + "/m"s + to_string(i % 2) + "/", .name = "rover", .take_over = true, .join = true});
    if (!w) { printf("move %d failed: %s\n", i, w.error().message().c_str()); return i == 0 ? 99 : 1; }
    if (i == 0 && !*v[2] && !(*w)->wait_for_copies((*w)->publish(as_bytes("precious")).value(), Clock::now() + 10s)) return 99;
    (void)(*w)->close(Clock::now() + 1s); }
  printf("all moves succeeded\n"); }
E
init --machines 3 --workers 3; agents 3; sleep 3
./p "$R" "$CONTROL"
