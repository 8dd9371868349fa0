#!/bin/bash
# shellcheck disable=SC2004 # AGENT is associative.
# Expected to fail: journal/bugs/lone-founder-behind-a-cut.md
# Two machines join a fleet of one. The founder loses its disk, and starts while they are paused. It
# must not deny the saved version. CONTROL=1 brings its file up to date first.
. "$(dirname "$0")/common.sh"
init --machines 1 --workers 1; agent m0
for m in a b; do
  "$H" agent --join "$(grep -om1 '127[0-9.:]*' fleet.toml)" -m $m --run-dir "$R" 2>$m.log & AGENT[$m]=$!; PIDS+=($!); disown
done
sleep 3; "$H" publish --as w0 precious >/dev/null || exit 99
[ -z "$CONTROL" ] || { "$H" fleet show -m m0 >shown && mv shown fleet.toml; } || exit 99
kill -9 "${AGENT[m0]}"; kill -STOP "${AGENT[a]}" "${AGENT[b]}"; sleep 0.2; rm -r "${R:?}/m0" fleet.state/m0
agent m0; sleep 5; "$H" fetch w0 -m m0 --timeout 3s
[ $? != 1 ]
