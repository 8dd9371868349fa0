# On a machine that is behind with its messages, saves take 8 to 17 s

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/behind-machine-starves-saves.sh, expected to fail, which CI does not run
- Cost: none

## How it shows

Promise 7 and 8 (I4, I14, S3, S4: no backlog delays a fetch). On a machine that is behind with its incoming messages, saves take 8 to 17 s,
log commits 5 to 10 and `resume` 3 to 4, though its agent takes 6 to 30 turns a second, and its own messages arrive in 0.3 s.

Steps: 27 real machines. One is stopped, agent and workers together, for 10 to 300 ms at a time, and is sent more than it can take.
Its 16 workers publish 4 KB a second, one more commits to a log and one calls `resume`. The longest save must take under 5 s.

CONTROL=1 has the same stalls and a tenth of the messages. It needs four cores and 6 GB.

## Cause

Cause (traced): receipts and answers share the small lane with messages, and `SendStream::has_credit` (sessions/send_stream.hpp) is
meant to keep that queue short. But `credit()` is the least of the window and the receiver's credit, and leaves out its *allowance*.
This receiver's backlog of arrivals is mostly empty, so it gives no credit; its spare reassembly memory is full, so its allowance falls to as
little as 4 KiB. Each keeper's lane to it then holds 0.5 to 0.9 MB of runs that cannot leave, and receipts queue behind them for 2 to 7 s.
Past 2 s, late-receipts-stop-all-saving.sh sets in, and no further copy is sent. Past 4 s (`answer_timeout`), no fetch can be sure.
Longest save with trace-and-cures.patch: CURE_A 3.9 s, CURE_B 7.4, both 2.5, and 1.5 with 12 MB more for reassembly alone.

## What has been done

All three causes have been worked on. Reassembly has [a floor](../floors-in-the-plan.md), a lane holds runs for no more than twice the room that its receiver has, and [a late receipt counts](fixed/late-receipts-stop-all-saving.md).
A lookup still gives up after 4 s, throws its late answers away, and blames the witnesses.

In one run on a busy host the longest save then took 4.5 s, where 5 are allowed. That is too close to call it fixed.
