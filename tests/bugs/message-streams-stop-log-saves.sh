#!/bin/bash
# Rank 2, plain use. Promise 7 (I4): with too little network or CPU "every sender gets a share". J2: "a save costs only what was appended".
#
# Steps: three machines with default settings, and a link of 1 Gbit/s to m1. (RATE=0 leaves it unlimited, and shows it too.) Four workers
# of m0 send messages of 32 KB to workers of m1, as fast as those take them. Another worker of m0 commits 1 MiB to its log. Alone that is
# saved in 0.03 s. Beside the streams it is not saved until they end, while published state passes in milliseconds. The timeout tells
# the operator to check the link and the disk of m1.
#
# Cause (read): Exchange::fill lets versions and messages go first by turns, but always calls `fill_pages` last. Messages of over 8 KiB
# share the bulk lane with pages and fill it each time, so PageAnswers::give never finds `has_room`.
#
# CONTROL=1 runs the same streams the other way, from m1 to m0.
# Not in CI: it needs idle cores.
source "$(dirname "$0")/common.sh"
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -B -u - <<'PY'
from pools_kit import *
a, b, c = found(3); N = 4; source, target = (b, a) if CONTROL else (a, b)
w = Writer(a, "logger"); assert w.save(100); other = a.worker("other"); other.wait_for_copies(other.publish(b"x"), 10)
for i in range(N): target.process(f"sink{i}", SINK)
time.sleep(1); knob("RATE", 1000) and b.rate(knob("RATE", 1000))
calm = w.save(MB); assert calm
streams = [source.process(f"stream{i}", flood(f"sink{i}", 32000)) for i in range(N)]; time.sleep(2)
before = target.metric("messages_accepted"); took = w.save(MB, 30); took or say(timed.error)
published = timed(lambda: other.wait_for_copies(other.publish(bytes(60000)), 10)); time.sleep(1)
passed = target.metric("messages_accepted") - before
assert passed and all(s.poll() is None for s in streams); [s.kill() for s in streams]; after = w.wait(30)
verdict(took is None or took > 10, f"a commit of 1 MiB was saved in {shown(calm)} alone, and in {shown(took)} beside the streams, which passed {passed} messages. "
        f"A publish took {shown(published)}. The commit needed {shown(after)} more once they had ended")
PY
