#!/bin/bash
# Rank 2. promises.md's preamble (slow disks), faults.md and M7: a receiver's hung disk fails no message; state.md: a hung disk holds up for 4 s.
# Steps: three machines. A worker on m0 commits twice and appends on, so that one sync covers a waiting commit and pages after it. The next sync of m0 hangs.
#   One second later m0's agent spins at 100% and serves nothing until that sync ends: no messages, no heartbeats. Its healthy workers are listed as
#   machine_unheard, and messages to a bystander fail. A disk that is only slow (syncs over 1 s) freezes the agent for the rest of each such sync.
# Cause: LogGate::review no longer gives up an own head when the logs' queue is stuck (has_given_out, 4 s), so it goes on to prove(), which queues a read of the last page.
#   LogStore::serve fails each queued read at once ("the disk hangs", after 1 s) and returns true; prove() takes that for "pulled again" and queues another.
#   `while (store.serve()) gate.serve()` in Logs::serve so never ends, and context_.now stands still, so the 4 s never pass.
# With no staging: four writers that append and commit at random on a disk with syncs of 3 s froze the agent for 2 to 3 s, two to four times in 30 s (last release: never).
# CONTROL=1: the same hang, but the waiting commit needs no read. The last release passes.
. "$(dirname "$(realpath "$0")")/common.sh"
cat > case.py <<'PY'
from logs_kit import *
m0, m1, m2 = found(3, kind=SlowMachine)
def cpu(): f = open(f"/proc/{m0.agent.pid}/stat").read().split(); return (int(f[13]) + int(f[14])) / 100
writer, reader, sender = Writer(m0, "writer"), m0.worker("bystander"), m1.worker("sender")
assert writer.save(100); to = until(lambda: sender.find("bystander")); got = []
def read():
    while True:
        try:
            with reader.receive(1) as message: got.append(bytes(message.payload))
        except hearsay.TimedOut: pass
threading.Thread(target=read, daemon=True).start()
sender.send(to, b"first", 5); until(lambda: got)
def add(): writer.log.append(b"x" * 20000, 30)
m0.sync_takes(600); add(); time.sleep(.1)                 # The first sync: 0 to 0.6 s.
writer.commit(100); time.sleep(.1); writer.commit(100); add()   # Both commits, and more, go into the second: 0.6 to 1.2 s.
time.sleep(.7); add()
if CONTROL: writer.commit(100)                            # The waiting head's last page is then not yet synced.
m0.sync_takes(-1); time.sleep(3)                          # The third hangs.
before = cpu()
for i in range(8): sender.send(to, b"%d" % i, 5); time.sleep(1)
used = (cpu() - before) / 8; fates = [o.fate.name for o in sender.outcomes()]
done = m1.cli("silent --for 2s", False); say((done.stdout + done.stderr).strip()[:600])
text = f"with its disk hung, m0's agent used {used:.0%} of a core, and a bystander there got {len(got) - 1} of 8 messages; outcomes {sorted(set(fates))}"
end(int(len(got) != 9), text)
PY
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$HERE:$PREFIX/python python3 case.py
