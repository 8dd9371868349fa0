# Supervisors that take over one worker take its name from each other, and nobody runs it

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `Rivals`, `RivalsAtLevel8`
- Cost: a join waits about 2 s after the last applicant has gone without starting. After a boot, each joined worker that does not start again costs one proposal

## How it showed

Three supervisors failed one worker over, on disks that take 100 ms to sync. They took its name from each other about 120 times in 30 s, and nobody ran it. With quicker disks that ended by chance, and evicted a running worker.

## Cause

A stay that had not started counted as running only for a plain join, and only for 0.3 to 0.7 s. A hand-over takes three entries, and a theft one.

## Fix

The entry that grants a join marks the worker as awaited. Rivals wait while it has not started and its machine is heard. Only that machine takes the mark back, once it has seen neither the applicant's form nor its lock for 2 s. No rival's timer ends it, so no delay of disk or network matters.

| Other ways | Why not |
|---|---|
| A longer timer | Some disk is slower. Below level 9 that is all there is, with 2 to 4 s |
| The new home says so in its signs of life | The old incarnation's report outranks one of a worker that has not started |
| Take the mark back at the start too | One more entry for every join |

## Why the simulator missed it

Its usurper only tries workers that run, and one supervisor fails each over.
