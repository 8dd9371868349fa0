#!/bin/bash
# Expected to fail: journal/bugs/freshest-table-denies-holder.md
# m0's agent has not taken up the file that adds `new`. w1 has read a message from `new`, and runs on.
# Expected (promise 1: an answer about holders is right, or says that it is not reliable): `hearsay freshest` names w1 in that worker's line, or warns and exits with 4. CONTROL=1 gives the agent the file.
. "$(dirname "$0")/common.sh"
init --machines 4 --workers 2; cp fleet.toml old.toml
HEARSAY_FLEET=old.toml agent m0; for m in m1 m2 m3; do agent $m; done; sleep 1
"$H" fleet add worker new --on m2 > /dev/null || exit 99; [ -z "$CONTROL" ] || cp fleet.toml old.toml; sleep 2
build p <<'E'
#include <hearsay/hearsay.hpp>
#include <unistd.h>
using namespace hearsay;
int main() { auto n = *Worker::open({.fleet = "fleet.toml", .name = "new"}), w = *Worker::open({.fleet = "fleet.toml", .name = "w1"});
  if (!n->try_send(1, as_bytes(std::string_view("x")))) return 99; for (;;) (void)n->tick(), (void)w->try_receive(), usleep(5000); }
E
./p & PIDS+=($!); disown; sleep 3
"$H" freshest new -m m0 2>&1 | grep w1 | head -n 1 | grep . || exit 99
"$H" freshest -m m0 > all 2> said; code=$?
echo "the table exits with $code, with $(wc -l < said) warnings, and has: $(grep '^new' all | tr -s ' ')"; [ $code = 4 ] || grep -q '^new.*w1' all
