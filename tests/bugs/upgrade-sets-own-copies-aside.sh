#!/bin/bash
# Expected to fail: journal/bugs/upgrade-sets-own-copies-aside.md
# Under 0.3.0 (OLD_PREFIX), fleet A saves a version. Another fleet's agents then run for a moment in the same folders, and publish nothing.
# A's copies are whole. The operator upgrades by the changelog, and starts A.
# Expected: a fetch gives the version, or says that it may be out of reach.   CONTROL=1: the other fleet never runs.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.sh"
NEW=$H; H=${OLD_PREFIX:?}/bin/hearsay
down() { for pid in "${AGENT[@]}"; do kill "$pid"; while kill -0 "$pid" 2>/dev/null; do sleep 0.05; done; done; rm -rf "${R:?}"/*; }
init --machines 3 --workers 1 --state-dir "$T/state"; agents 3; sleep 2
"$H" publish --as w0 precious --timeout 20s >/dev/null || exit 99; down
if [ -z "$CONTROL" ]; then
  mv fleet.toml a.toml; sed 's/^id = ".*"/id = "00000000000000ab"/' a.toml > fleet.toml
  agents 3; sleep 3; down; mv a.toml fleet.toml
fi
[ "$(grep -l precious state/m?/copies | wc -l)" = 3 ] || { echo "0.3.0 has destroyed the copies itself"; exit 99; }
H=$NEW; agents 3
for _ in $(seq 30); do sleep 0.5
  got=$("$H" fetch w0 -m m0 2>/dev/null); rc=$?
  [ $rc = 0 ] && [ "$got" = precious ] && { echo "held: the version is fetched"; exit 0; }
  [ $rc -le 1 ] && { echo "BUG: fetch gives '$got' with exit $rc. The version is in: $(grep -rl precious state | xargs)"; exit 1; }
done
echo "held: exit $rc"
