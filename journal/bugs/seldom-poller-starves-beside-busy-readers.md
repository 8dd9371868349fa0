# A reader that polls a log seldom gets nothing beside four busy readers

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/seldom-poller-starves-beside-busy-readers.sh, expected to fail. CI does not run it
- Cost: none

## How it shows

The fix of seldom-polled-log-is-never-read is incomplete. J5, J8: `next` may be repeated after `timed_out`; promise 7: each gets a share.

Steps: no fault. On a machine with no copy and a link of 100 Mbit/s, four processes read a log of 3 MiB in a loop. A fifth takes what has come every 0.8 s, with a timeout of 0.
  In 30 s it gets no record, while the others read the whole log 117 times.

## Cause

Cause (read): LogReader::keep_desk now prefers a free desk, but with four busy readers none is free. The poller seldom finds one, and if it does, its lease of 0.5 s runs out and the desk
  goes, with its pages, before its next look. A refusal gives no place in line.
Repeats: every run. The last release has it too. CONTROL=1: two busy readers.
