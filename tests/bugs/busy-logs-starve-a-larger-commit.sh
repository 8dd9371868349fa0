#!/bin/bash
# Promise (promises.md 7, J10): overload costs time, and everyone gets a share. After a keeper's loss, saves wait for one copy of the log.
# Steps, with no fault: three machines with links of 100 Mbit/s. Three workers on m0 each rewrite a log of 8 MiB, wait for the save, and do it
# again. A fourth commits 30 MiB once, which takes 5 s alone and 20 s with a quarter of the link. It is not saved in 90 s, while the others
# save dozens of times, and is saved as soon as they stop. `health` exits with 0.
# With REPAIR=1 the 30 MiB were saved before, and a keeper's disk is replaced: that log stays short of a copy, and its small commits wait.
# Cause (read): LogGate::pull_for_all (src/protocol/state/log_gate.cpp) serves the head that lacks least, and returns after the first that
# lacks much. Nothing ages. LogProgress reports progress with any log for all that wait, so no timeout or warning ever comes.
# CONTROL=1: the three rewrite 40 MiB each, so the link is as full but the fourth's commit is the smallest.
# Not in CI: it takes a minute or more.
. "$(dirname "$(realpath "$0")")/common.sh"
AT_EXIT='umount -l m*/fleet.state'
cat >bulk.py <<'END'
import os, sys; sys.path.insert(0, os.environ['PREFIX'] + '/python'); import hearsay
w = hearsay.Worker(*sys.argv[1:3]); log = w.open_log(60); list(log)
while True:
    log.begin_rewrite()
    for i in range(int(sys.argv[3]) * 16): log.append(b'x' * 65000)
    log.end_rewrite(); w.wait_for_copies(log.commit()); open(sys.argv[2] + '.saves', 'a').write('.')
END
PREFIX=$PREFIX R=$R PYTHONPATH=$HERE timeout 200 python3 -u - <<'END'
from operator_kit import *
import hearsay
L = Lab(3, 0); [L.disk(m, '900m') for m in L.names]; L.up(); L.must('m0', 'fleet', 'add', 'worker', 'a', 'b', 'c', 'large', '--on', 'm0'); repairs = os.environ.get('REPAIR')
w = L.open('m0', 'large'); log = w.open_log(20)
for i in range(30 * 16): log.append(b'y' * 65000)
if repairs: w.wait_for_copies(log.commit(), 30)
L.rate('100mbit'); busy = [sp.Popen(['python3', 'bulk.py', L.file('m0'), name, '40' if CONTROL else '8'], stderr=sp.DEVNULL) for name in 'abc']; sleep(4)
if repairs: L.power_off('m2'); sh('rm -r m2/fleet.state/*'); L.start('m2'); log.append(b'small')
stamp, began = log.commit(), now(); saves = lambda: [os.path.getsize(f) for f in ('a.saves', 'b.saves', 'c.saves') if os.path.exists(f)]
try: w.wait_for_copies(stamp, 90); end(0, f'it was saved after {now() - began:.0f} s')
except hearsay.TimedOut as error:
    need(all(p.poll() is None for p in busy), 'a busy writer ended'); w.busy_for(10); health = L.run('m1', 'health').returncode
    for p in busy: p.kill()
    counts, began = saves(), now(); w.wait_for_copies(stamp, 60)
    end(1, f'not saved in 90 s, while the others saved {counts} times; health exits with {health}; saved {now() - began:.0f} s after they stopped')
END
