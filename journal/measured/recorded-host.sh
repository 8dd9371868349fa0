#!/usr/bin/env bash
# Usage: recorded-host.sh FLEET_FILE MACHINE BEGAN OUT [OPTION...]
# One machine's part in a recorded run. BEGAN is the same on all, in seconds since 1970. Run it
# again after a power loss. For a lost disk, first delete the state folder and /var/tmp/rec.
# With HEALED=85, the options were `--channels-one-in 16 --digest-kib 900 --seed 1` on 66 machines,
# and `--channels-one-in 64 --digest-kib 100 --seed 3` on 500. The runs of 08c64f8c on 500 began 4 s
# before BEGAN, with `--channels-one-in 64 --digest-kib 340 --seed 3`. One added `--tick-one-in 0`.
set -euo pipefail
ulimit -n "$(ulimit -Hn)"
healed=$(($3 + ${HEALED:-100}))
mkdir -p "$4"
# Each second's time and CPU counters. The last field is steal, in hundredths of a second.
while (($(date +%s) < healed + 33)); do
  read -r counters </proc/stat
  echo "$(date +%s) ${counters% * *}"
  sleep 1
done >>"$4/stat" &
exec hearsay-chaos host --fleet "$1" --machine "$2" --record /var/tmp/rec --out "$4" \
  --resume 1 --until $((healed + 32)) --kill-every 40 --kills-until $healed \
  --sound-from $((healed + 5)) --columns 4 --row-ms 250 --silent-ms 1000 --query-ms 500 "${@:5}"
