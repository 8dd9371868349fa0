#!/bin/bash
# Expected to fail: journal/bugs/old-fleet-file-refused.md
# CHANGELOG.md: fleet files "need no change". This one, of 4,000 workers, has the least agent_memory that 0.2 passes.
# Expected: an agent starts on it. CONTROL=1: the bound is 20 MiB higher.
. "$(dirname "$0")/common.sh"
init --machines 500 --workers 4000
sed -i "s/^\[settings\]/&\nagent_memory = \"$((150822 + ${CONTROL:+20480} + 0)) KiB\"/" fleet.toml
agent m0
for _ in {1..300}; do
  grep -q 'listening on' m0.log && { echo "the agent starts"; exit 0; }
  grep -q 'too small' m0.log && { tail -n 1 m0.log; exit 1; }
  sleep 0.1
done
exit 99
