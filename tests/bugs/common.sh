# shellcheck shell=bash
# Sourced by each reproduction: $1 is the install prefix. Re-runs the script in private network, mount and PID namespaces,
# and gives it a scratch folder. Ids wrap quickly on a busy host, so only the PID namespace keeps a late `kill` from hitting a stranger.
PREFIX=$(realpath "${1:?usage: $0 INSTALL_PREFIX}"); HERE=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
[ -n "$IN_NS" ] || IN_NS=1 exec unshare --net --pid --fork --kill-child --mount-proc bash "$0" "$@"
ip link set lo up; mount -t tmpfs none /dev/shm || exit 99
H=$PREFIX/bin/hearsay; T=$(mktemp -d "${SCRATCH:-/tmp}/hs.XXXXXX"); R=$(mktemp -d /dev/shm/hs.XXXXXX); PIDS=(); declare -A AGENT
cleanup() { kill -9 "${PIDS[@]}" 2>/dev/null; wait 2>/dev/null; [ -z "$KEEP" ] || cp "$T"/*.log "$KEEP"; eval "$AT_EXIT"; rm -rf "$T" "$R"; } 2>/dev/null
trap cleanup EXIT; cd "$T" || exit 99
# build NAME [SOURCE]: compiles SOURCE, or standard input, to ./NAME
build() { [ -n "$2" ] && [ -x "$CACHE/$1" ] && { cp "$CACHE/$1" .; return; }
  g++ -std=c++20 -O2 -x c++ "${2:--}" -o "$1" -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lhearsay-client -pthread -w -fmax-errors=2 || exit 99; }
init() { "$H" init --run-dir "$R" "$@" >/dev/null || exit 99; }
agent() { $WRAP "$H" agent -m "$1" >>"$1.log" 2>&1 & AGENT[$1]=$!; PIDS+=($!); disown; }
agents() { for ((i = 0; i < $1; i++)); do agent m$i; done; }
metric() { "$H" status -m "$1" --json | python3 -c "import json,sys; m=json.load(sys.stdin)['metrics']; print(*[f'{k}={m[k]}' for k in sys.argv[1:]])" "${@:2}"; }
peak() { awk '/VmHWM/{print int($2/1024)}' /proc/$1/status; }
# halves MACHINES ONE_WAY_MS RATE [init options]: the first half of the machines here, the rest across a wire with that delay and rate.
halves() { local n=$1 ms=$2 rate=$3 i; shift 3; build wire "$HERE/wire.cpp"
  ./wire $ms & PIDS+=($!); disown; unshare -n sleep 1d & PIDS+=($!); disown; FAR="nsenter -n -t $!"; sleep 0.3; ip link set tb netns $!
  ip link set ta up txqueuelen 10000; $FAR ip link set tb up txqueuelen 10000; $FAR ip link set lo up
  for ((i = 0; i < n; i++)); do if ((i < n / 2)); then ip addr add 10.9.1.$((i + 1))/16 dev ta; echo 10.9.1.$((i + 1)); else $FAR ip addr add 10.9.2.$((i + 1))/16 dev tb; echo 10.9.2.$((i + 1)); fi; done > hosts
  [ $rate = 0 ] || { tc qdisc add dev ta root tbf rate $rate burst 16k latency ${QUEUE:-50ms}; $FAR tc qdisc add dev tb root tbf rate $rate burst 16k latency ${QUEUE:-50ms}; }
  [ -z "$CC" ] || { ip route replace 10.9.0.0/16 dev ta congctl $CC; $FAR ip route replace 10.9.0.0/16 dev tb congctl $CC; }
  init --hosts hosts "$@"; for ((i = 0; i < n; i++)); do if ((i < n / 2)); then agent m$i; else WRAP=$FAR agent m$i; fi; done; }
# guests: after it, $GUEST runs a command whose clocks are behind by the seconds in the first byte of the file `lag`.
guests() { g++ -O1 -shared -fPIC "$HERE/behind.cpp" -o behind.so || exit 99; printf '\0' > lag; GUEST="env LD_PRELOAD=$T/behind.so LAG=$T/lag"; }
