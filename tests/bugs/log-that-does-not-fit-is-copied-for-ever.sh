#!/bin/bash
# Promise (S12; operations.md, "Published state"): a machine with a full disk is replaced in its replica sets, and gets them back 5 s after
# its disk mends. Repair needs no operator, and then it is over.
# Steps: five machines. The disk of m2 has 100 MiB for logs, and w2 commits small records there, 40 times a second. w0, on m0, saves one log
# of 150 MiB and ends. That rightly goes to three other disks, and nothing more is written to it. But m2 is its preferred keeper, so it pulls
# the log until its disk is full, fails, throws the pages away, and begins again, for ever. Each time, w2's own saves stop for seconds.
# The chart makes this its default: witnesses have volumes of 2Gi, keep logs like any machine, and `log_quota` is 2 GiB.
# Cause (read): SetUpkeep::review tries the better set again after `change_hold_down`. A refusal rests a machine for at most 2 s
# (`refusal_rest`), since "a refusal comes at once". For a log it comes only when the disk is full: neither LogGate::hold nor Intake::pursue
# compares the pages that a head lacks with `free_pages`. LogRemoval then frees them, so the disk seems to have mended.
# CONTROL=1: m2's disk is large enough.
# Not in CI: it takes a minute or more.
. "$(dirname "$(realpath "$0")")/common.sh"
AT_EXIT='umount -l m2/fleet.state'
PREFIX=$PREFIX R=$R PYTHONPATH=$HERE timeout 200 python3 -u - <<'END'
from operator_kit import *
L = Lab(5, 5); L.disk('m2', '600m' if CONTROL else '356m'); L.up(); L.rate('400mbit')
L.must('m0', 'log', 'append', '--as', 'w0', '--timeout', '30s', input=lines(150)); sleep(15)
w = L.open('m2', 'w2'); log = w.open_log(20); before, began, waits = L.metric('m2', 'log_bytes_pulled'), now(), []
need(before > 90 << 20, 'm2 is no keeper of w0')
while now() - began < 60: t = now(); log.append(b'x' * 4000, 60); w.wait_for_copies(log.commit(), 60); waits.append(now() - t); sleep(.02)
pulled = L.metric('m2', 'log_bytes_pulled') - before >> 20; long = [round(t, 1) for t in waits if t > .9]
end(1 if pulled > 150 else 0, f'in a minute, m2 pulled {pulled} MiB of a log of 150 that nobody writes; saves of its own worker that took over 0.9 s: {long}')
END
