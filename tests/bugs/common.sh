# shellcheck shell=bash
# Sourced by each reproduction: $1 is the install prefix. Re-runs the script in private network and PID namespaces,
# and gives it a scratch folder. Ids wrap quickly on a busy host, so only the PID namespace keeps a late `kill` from hitting a stranger.
PREFIX=$(realpath "${1:?usage: $0 INSTALL_PREFIX}"); HERE=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
[ -n "$IN_NS" ] || IN_NS=1 exec unshare --net --pid --fork --kill-child --mount-proc bash "$0" "$@"
ip link set lo up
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
