#!/bin/bash
# Expected to fail: journal/bugs/middle-file-gives-all-clear.md
# Two workers are added, one after the other. A monitor on m0 has the newest file. m0's agent has the oldest, and then takes up the middle one. The newest worker saves a state and crashes.
# Expected (api.md: "`silent` and `health` are not reliable, and a snapshot gives `out_of_reach` for the new workers, while the agent lacks workers of the fleet file that the handle read"):
# `silent` lists it or is not reliable, and the snapshot has an entry for it. CONTROL=1: the agent stays on the oldest file.
. "$(dirname "$0")/common.sh"
init --machines 4 --workers 1; cp fleet.toml agent.toml
HEARSAY_FLEET=agent.toml agent m0; for m in m1 m2 m3; do agent $m; done; sleep 1
"$H" fleet add worker first --on m2 > /dev/null && cp fleet.toml middle.toml && "$H" fleet add worker second --on m1 > /dev/null || exit 99; sleep 2
"$H" publish --as second saved > /dev/null || exit 99
build p <<'E'
#include <hearsay/hearsay.hpp>
#include <thread>
#include <unistd.h>
using namespace hearsay; using namespace std;
auto open(const char* n) { auto w = Worker::open({.fleet = "fleet.toml", .name = n}); if (!w) _Exit(99); return move(*w); }
int main(int n, char**) { if (n > 1) { auto w = open("second"); (void)w->tick(); sleep(1); _Exit(0); }
  auto a = open("w0"), b = open("first"); auto o = *Observer::open({.fleet = "fleet.toml", .machine = "m0"}); if (o->members().size() != 3) return 99;
  if (!getenv("CONTROL")) system("cp middle.toml agent.toml");
  for (int i = 0; i < 400; i++) (void)a->tick(), (void)b->tick(), this_thread::sleep_for(10ms);
  const auto s = o->silent(1s); bool entry = false; auto all = *o->snapshot(Clock::now() + 5s);
  for (;;) { auto x = all->next(); if (!x) return 99; if (!*x) break; entry |= (*x)->worker == 2; }
  printf("silent lists %zu, reliable=%d; health reliable=%d; the snapshot %s the crashed worker; members() has %zu of the file's 3\n", s.workers.size(), s.coverage.reliable, o->health().coverage.reliable, entry ? "has" : "ends without", o->members().size());
  return (s.coverage.reliable && s.workers.empty()) || !entry; }
E
./p crash; ./p
