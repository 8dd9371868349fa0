#!/bin/bash
# Expected to fail: journal/bugs/cut-runs-out-of-incarnations.md
# Default settings, five machines. m0 hears no other, and one of its workers is opened and closed again and again, as by a job that runs for each request.
# "Its workers' incarnations come from the era, so they can restart during a cut": all 20,000 starts must succeed. CONTROL=1 has no cut.
. "$(dirname "$0")/common.sh"
build p <<'E'
#include <hearsay/hearsay.hpp>
using namespace hearsay; using namespace std;
int main(int, char** v) { for (int i = 0; i < atoi(v[1]); ++i) { auto w = Worker::open({.fleet = "fleet.toml", .name = "w0"});
    if (!w) { printf("start %d failed: %s\n", i + 1, w.error().message().c_str()); return 1; }
    (void)(*w)->close(Clock::now() + 1s); }
  printf("all %s starts succeeded\n", v[1]); }
E
init --machines 5 --workers 5; agents 5; ./p 1 >/dev/null || exit 99; sleep 1
[ -n "$CONTROL" ] || for m in m1 m2 m3 m4; do kill -STOP ${AGENT[$m]}; done
out=$(timeout 200 ./p 20000); rc=$?
for m in m1 m2 m3 m4; do kill -CONT ${AGENT[$m]}; done; echo "after the cut: $(./p 1)"; echo "$out"; ((rc == 124)) && exit 99; exit $rc
