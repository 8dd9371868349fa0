#!/bin/bash
# w1 confirms a request with no deadline and is killed for good. Its asker goes on fetching 40 kB from the healthy w2, ten times a second, one at a time.
# Expected: the first request is unanswered after delivery_timeout (5 s). It gets 25 s. CONTROL=1 fetches 20 kB.
. "$(dirname "$(realpath "$0")")/common.sh"
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE:$PREFIX/python timeout 100 python3 -B - <<'END'
from core_lab import *
ms = found(3, "--workers 3"); a, good = run(ms[0], "w0"), run(ms[2], "w2")
s = sp.Popen([sys.executable, "-Bc", f"import hearsay\nw = hearsay.Worker('{ms[1].run}', 'w1'); print(flush=True); w.confirm(w.receive(20)); print(flush=True); w.receive(60)"], stdout=sp.PIPE)
assert s.stdout.readline(); asked = a.try_request(1, b"job"); assert s.stdout.readline(); got = []
def wait():
    try: got.append(a.wait_for_reply(asked))
    except hearsay.Error as error: got.append(type(error).__name__)
threading.Thread(target=wait, daemon=True).start(); time.sleep(1.5); s.kill(); s.wait(); start = time.time(); n = 0
while not got and time.time() < start + 25:
    q = a.try_request(2, b"", 5); m = good.receive(5); good.reply(m, bytes(20000 if CONTROL else 40000)); good.confirm(m); a.wait_for_reply(q); n += 1; time.sleep(.1)
if got: end(int(got != ["Unanswered"]), f"{got[0]} {time.time() - start:.1f} s after the kill, beside {n} other replies")
start = time.time(); until(lambda: got, 10, False)
end(1, f"still open 25 s after the kill, beside {n} other replies; {time.time() - start:.1f} s after those stopped: {got}")
END
