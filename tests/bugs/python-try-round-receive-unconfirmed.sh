#!/bin/bash
# Expected to fail: journal/bugs/python-try-round-receive-unconfirmed.md
# Expected (api.md): "A `try` around only the receive ... leaves no doubt", so the last message of each of these polling loops is `delivered`.
# No exception is raised in any of them.      CONTROL=1: each calls `worker.receive(5)` by that name.
. "$(dirname "$0")/common.sh"
export PYTHONPATH=$PREFIX/python PYTHONDONTWRITEBYTECODE=1
program() { local call=$3; [ -z "$CONTROL" ] || call="worker.receive(5)"; cat > $1.py <<END
import time, hearsay
class Logged(hearsay.Worker):
    def receive(self, timeout): return super().receive(timeout)
class Service:
    def __init__(self, worker): self.worker = worker
    def next_job(self): return self.worker.receive(5)
def consume(worker, source):
    $2
    stop = False
    while not stop:
        try: message = $call
        except hearsay.TimedOut: continue
        print(message.id.number); stop = message.id.number == 3
    print("end")
with $([ -z "$CONTROL" ] && [ -n "$4" ] && echo $4 || echo hearsay.Worker)("fleet.toml", "w1") as worker: consume(worker, worker.receive)
END
}
program alias "recv = worker.receive" "recv(5)"
program argument pass "source(5)"
program lambda_ "get = lambda: worker.receive(5)" "get()"
program deadline "end = time.time() + 9" "worker.receive(end - time.time())"
program method "service = Service(worker)" "service.next_job()"
program subclass pass "worker.receive(5)" Logged
cat > sender.py <<'END'
import contextlib, subprocess, sys, hearsay
seen = {}
for case in sys.argv[1:]:
    with contextlib.suppress(hearsay.Undelivered), hearsay.Worker("fleet.toml", "w0") as worker:
        for _ in range(3): worker.send(1, b"x")
        run = subprocess.run([sys.executable, case + ".py"], stdout=subprocess.PIPE, text=True, timeout=20)
        if run.returncode or run.stdout.split() != ["1", "2", "3", "end"]: sys.exit(99)
    seen[case], = [one.fate.name.lower() for one in worker.outcomes() if one.last.number == 3 and one.last.incarnation == worker.incarnation]
print("the last message was handled, and its sender is told:", seen)
sys.exit(any(fate != "delivered" for fate in seen.values()))
END
init --machines 1 --workers 2; agents 1; timeout 90 ${PYTHON:-/usr/bin/python3} sender.py alias argument lambda_ deadline method subclass
