#!/bin/bash
# Twelve machines each send 3 MB at the same moment, as on the minute, to one whose link has 200 Mbit/s and a shallow queue. A 13th sends a small message every 10 ms to another worker there.
# Expected: that bystander waits about as long as on a plain TCP connection between the same machines. A burst fails if its slowest message takes over 100 ms and five times as long. Two of 14 may.
# Seen: 200 to 600 ms against about 20, in up to half of the bursts, so one pass proves little. Nothing fails, and nobody is flagged.
# Likely cause: the senders' links turn late, so `Relay::choose` steps aside through the bystander's machine. That puts about 1 MB of the burst on its link, into the same full queue, where TCP then seems to time out.
# With HEARSAY_TUNING=answer_within=1s, under which links are hardly ever late, it is rare.
# CONTROL=1 gives the queue 20 ms instead of 2.
# Not in CI: it needs idle cores.
. "$(dirname "$(realpath "$0")")/common.sh"
build probe "$HERE/load_probe.cpp"
H=$H R=$R PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$HERE python3 - <<'P'
from load_lab import *
count = 14; fleet([*range(count), 0]); workers = [worker(w, "read") for w in range(count + 1)]; bursters, reader = workers[2:count], workers[count]; sleep(3)
narrow(0, "200mbit", "20ms" if CONTROL else "2ms"); workers[1]("send", count, 100, 64); plain = tcp(1, 0, 100, 64); sleep(1); bursts = []
for _ in range(14):
    relayed = metrics(1)["segments_relayed"]; plain("report"); reader("report")
    for one in bursters: one.tell("burst", 0, 3000, 1000); one.tell("flush")
    for one in bursters: one.answer(); one.answer()
    sleep(.5); bursts.append((reader("report").from1.most, plain("report").most, metrics(1)["segments_relayed"] - relayed)); sleep(2)
bad = sum(ours > max(100, 5 * theirs) for ours, theirs, _ in bursts); ours, theirs, relayed = ([round(burst[figure]) for burst in bursts] for figure in range(3))
end(bad >= 3, f"{bad} of 14 bursts stalled the bystander: its slowest messages took {ours} ms, and plain TCP's {theirs}; its machine relayed {relayed} segments")
P
