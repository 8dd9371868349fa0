# A log that comes over a slow link stalls other logs' large commits

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/slow-log-stalls-other-logs.sh, expected to fail, which CI does not run
- Cost: none

## How it shows

Promise 6 (I1): a slow worker "holds up only its own channels". S12, operations.md: a machine that "holds up a save" for a second is replaced in its sets.
logs.md: "A save costs only what was appended", and a copy goes "at about three quarters of the link's rate".

Four machines. w0 on m0 commits about 2 MB a second. b on m3 has nothing to do with it, and commits 60 MB at once, which takes under a second.
Then what m0 sends falls to 1 Mbit/s. No worker moves. After 15 s, b commits 60 MB again, twice.

Expected: each is saved within 10 s and ten times its earlier wait, since three machines are sound. Seen: it is not, and the error blames sound machines.
Among five machines a change of set mostly saves it, until w0 is moved and more machines pull from m0.

CONTROL=1: the link is as narrow, but w0 has ended.

## Cause

Cause (read): `LogGate::pull_for_all` (src/protocol/state/log_gate.cpp) serves the head that lacks least first, and only one that lacks much, however slow
its source is. The pull from m0 also keeps the machine's stretches for getting. So each member of w0's set takes no other large commit meanwhile.
