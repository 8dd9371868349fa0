#!/bin/bash
# Promise 7 (I4, I10): no message to a running receiver times out. The README says that 36,000 "failed" in a calm run. This shows the only
# way that was found to get such a figure from short CPU: the benchmark's own workers close 10 s after the load, and `failed` counts
# what `close` then calls `unknown`. The agents time nothing out.
#
# Steps: `hearsay bench` on six machines. One machine's agent and workers are stopped together for 10 to 300 ms at a time, to the end.
# It exits with 1 while `failed` is above 0, and prints `failed_by_cause`. A cause other than `last_deadline` would be the product's.
# CONTROL=1 has the same stalls, but they end with the load.
#
# Cause (read, and shown by `failed_by_cause`): bench/load/stage.hpp, `last_deadline`, and `Courier::settle`, which counts these in `failed`.
# Not in CI: it needs idle cores.
. "$(dirname "$0")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$HERE python3 - "$H" "${SHARE:-1}" <<'END'
import json, os, re, subprocess, sys, time, scale_kit
bench = subprocess.Popen([sys.argv[1], *"bench --machines 6 --workers 96 --rate 2500 --pattern uniform --warmup 2 --seconds 20 --generator-seconds 0 --json".split()],
                         stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
def processes_of(machine):
    found = []
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try: machines = set(re.findall(r"/dev/shm/\S*/(m\d+)/", open(f"/proc/{pid}/maps").read()))
        except OSError: continue
        if machines == {machine}: found.append(int(pid))
    return found
began = time.monotonic()
while len(pids := processes_of("m5")) < 17:
    time.sleep(0.1)
    if time.monotonic() > began + 30: scale_kit.give_up(f"found only {pids}")
def sender(pid):
    def send_signal(kind):
        try: os.kill(pid, kind)
        except ProcessLookupError: pass
    return type("Process", (), dict(send_signal=staticmethod(send_signal)))
os.nice(-20)
end = time.monotonic() + (20 if os.environ.get("CONTROL") else 60)
scale_kit.stall(list(map(sender, pids)), type("Options", (), {**scale_kit.DEFAULTS, "share": float(sys.argv[2])}), time.monotonic() + 4,
                lambda: time.monotonic() > end or bench.poll() is not None, 1)
figures = json.loads(bench.communicate()[0] or scale_kit.give_up("the benchmark gave no figures"))
print(*(f"{key}={figures.get(key)}" for key in ("p99_ms", "refused", "failed", "failed_by_cause", "violations")))
sys.exit(figures["failed"] > 0)
END
