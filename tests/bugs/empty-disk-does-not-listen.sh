#!/bin/bash
# Expected to fail: journal/bugs/empty-disk-does-not-listen.md
# The five machines of the fleet file lose power, and three that have joined run on. One of the five
# boots with an empty disk. It must listen to those that run. CONTROL=1 keeps its disk.
. "$(dirname "$0")/common.sh"
init --machines 5 --workers 1; agents 5
for m in a b c; do
  "$H" agent --join "$(grep -om1 '127[0-9.:]*' fleet.toml)" -m $m --run-dir "$R" 2>$m.log & PIDS+=($!); disown
done
until "$H" status -m m0 2>&1 | grep -q 'hears 8 of 8'; do sleep 0.2; ((SECONDS < 60)) || exit 99; done
sleep 2; kill -9 "${AGENT[@]}"; sleep 2; rm -r "${R:?}"/m?; [ -n "$CONTROL" ] || rm -r fleet.state/m0
agent m0; sleep 12; "$H" status -m m0 2>&1 | grep -o 'It hears .*' | tee heard
grep -q 'hears 4 of 8' heard
