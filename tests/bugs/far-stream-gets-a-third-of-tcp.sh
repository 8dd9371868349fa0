#!/bin/bash
# One worker streams messages of 16 KiB to a quick reader, over a wire that has a round trip of 40 ms and loses nothing.
# Expected: at least half the rate of a plain TCP connection over that wire. The manual names no such limit.
# Seen: about 1 MiB in each round trip, which is a third. Four streams between the two machines share little more.
# An `agent_memory` of 2 GiB doubles that, and nothing that was tried gives more. A `max_message_bytes` of 64 KiB cuts it to 256 KB.
# Likely cause: no window follows the round trip. A session gets a part of `stream_bytes` (`StreamMemory::offer`), up to `lane_bytes`, and a receiver grants only from its ring (room_grants.cpp).
# CONTROL=1 gives the link a rate of 100 Mbit/s, at which the window is enough.
# Not in CI: it needs idle cores.
. "$(dirname "$(realpath "$0")")/common.sh"
build probe "$HERE/load_probe.cpp"
H=$H R=$R PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$HERE python3 - <<'P'
from load_lab import *
far = []; fleet([0, 1], mtu=9000, before_start=lambda: far.append(wire(1))); sender, reader = worker(0), worker(1, "read"); far[0](20, 0, 0); sleep(3)
if CONTROL: narrow(0, "100mbit")
stream = tcp(0, 1, 0, 1 << 20); sleep(3); plain = measure(3, stream).mb; stream.close(); sleep(1)
sender("send", 1, 0, 16384); sleep(4); ours = measure(4, reader).from0.mb
need(CONTROL or plain > 55, f"plain TCP carries only {plain:.0f} MB a second here")
end(ours < plain / 2, f"the stream carried {ours:.1f} MB a second, or {ours * .04:.2f} MB a round trip, and plain TCP {plain:.1f}: {ours / plain:.0%}")
P
