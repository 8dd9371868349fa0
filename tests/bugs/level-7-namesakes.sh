#!/bin/bash
# Expected: a file from before the loss of every disk retires no worker of the next founding. The stored fleet of level 7 stands for both
# foundings, which so have the same `edits`, as one pair in 1,024 does. In the first, `job` is retired. The second is upgraded to the newest
# level, and then gets that file. CONTROL=1 gives the file other `edits`.
. "$(dirname "$(realpath "$0")")/common.sh"
soon() { for _ in {1..40}; do "$H" "$@" 2>/dev/null && return; sleep 0.5; done; echo "set-up failed: $*"; exit 99; }
found() {
  kill -9 "${PIDS[@]}" 2>/dev/null; sleep 0.5; PIDS=(); rm -rf fleet.* "${R:?}"/*; tar xzf "$HERE/../cli/released/3cb2bf44/fleet.tar.gz" --no-same-owner || exit 99
  sed -i "s|^run_dir = .*|run_dir = \"$R\"|" fleet.toml; agents 3; soon fetch job >/dev/null
}
found; soon fleet retire worker job >/dev/null; cp fleet.toml old.toml
[ -z "$CONTROL" ] || sed -i -E 's/edits = 408/edits = 508/' old.toml
found; soon fleet finalize >/dev/null; soon publish --as job precious >/dev/null
echo 'b = { id = 9, machine = "m0" }' >>old.toml; mv old.toml fleet.toml; sleep 5
got=$("$H" fetch job 2>&1); echo "after the old file, a fetch of job gives: $got"; [ "$got" = precious ]
