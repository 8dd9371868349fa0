#!/bin/bash
# Expected to fail: journal/bugs/coordinator-misses-lives-it-cannot-guess.md
# examples/coordinator.cpp, unchanged: "when a worker dies, it recovers that worker's last state". While the coordinator's agent restarts,
# a life of w1 publishes and crashes, between lives that publish nothing. Expected: it is recovered once the agent is back, since its state is saved.
# CONTROL=1: the agent stays up.
. "$(dirname "$0")/common.sh"
build coordinator "$EXAMPLES/coordinator.cpp"; build worker "$EXAMPLES/worker.cpp"
init --machines 5 --workers 2; agents 5; sleep 2
live() { ./worker fleet.toml $1 --publish > $1.log & W=$!; PIDS+=($W); disown; sleep $2; }
end() { life=$("$H" fetch $1 -m m3 --json | python3 -c 'import json,sys; print(json.load(sys.stdin)["stamp"]["incarnation"])'); kill -9 $W; sleep .3; ENDED+=("$1 $life"); }
live w1 1; ./coordinator fleet.toml w0 > coordinator.log & PIDS+=($!); disown; sleep 2
[ -n "$CONTROL" ] || { kill ${AGENT[m0]}; while kill -0 ${AGENT[m0]} 2>/dev/null; do sleep .05; done; }
idle() { for _ in 1 2 3 4; do timeout 0.3 ./worker fleet.toml w1; done; }
end w1; idle; live w1 1; end w1; idle; live w1 0
[ -n "$CONTROL" ] || agent m0
sleep 14; missed=
for one in "${ENDED[@]}"; do set -- $one
  state=$("$H" fetch $1 --incarnation $2 -m m0) || exit 99
  grep -q "recovered $1 at state $state " coordinator.log || missed+=" $1 at state $state;"
done
cat coordinator.log; echo "saved, fetchable on the coordinator's machine, and never mentioned by it:${missed:- none}"; [ -z "$missed" ] || exit 1
