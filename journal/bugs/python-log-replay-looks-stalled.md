# A Python worker that replays its log slowly is listed as stalled

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Expected: no running worker is blamed (A13), and one is alive while it keeps calling the library (A15).
A Python worker starts as the tutorial does, with `for record in log`, and takes 3 ms over each of 4,000 small records.
Another machine polls `hearsay silent`. CONTROL=1 has the same loop in C++, which is never listed.

## Cause

Cause: LogStream.__iter__ (python/hearsay/_log.py) hands out a batch of up to 64 KiB, or 1,600 records, with no call into the library.
A supervisor that restarts or moves stalled workers then never lets such a one finish starting.
