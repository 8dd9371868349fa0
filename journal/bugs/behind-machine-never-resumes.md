# A machine that is behind with its messages neither saves nor resumes, and blames the witnesses

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/behind-machine-never-resumes.sh, expected to fail, which CI does not run
- Cost: none

## How it shows

Promises 7 and 8 (I4, I14, S4: no backlog delays a fetch; S6: the obstacle is named, with a cure). The recorded runs' failure, whole:
with more peers, a machine that is behind saves nothing and gives no sure answer to `resume` for as long as the load lasts, 30 s and more.
Its own messages still arrive in 0.2 s, every witness runs, and no message fails. The error blames the witnesses, and advises
`fleet write-off` or `fleet recover`.

Steps: as behind-machine-starves-saves.sh, with 60 real machines. No `resume` and no save may take over 20 s.

CONTROL=1 has the same stalls and a tenth of the messages. It needs eight cores and 9 GB.

## Cause

Cause: as there. The more peers share the spare reassembly memory, the smaller each one's allowance, and the longer the runs that are
queued in its small lane take to leave. Once that is over `answer_timeout` (4 s), `Lookups::judge` ends each lookup as unsure, `resume`
begins another, and the answers to the last are thrown away. (That last step was read, not traced.)
With trace-and-cures.patch, CURE_A and CURE_B bring `resume` to 3 s and saves to 8. With 12 MB more for reassembly alone they take 2 and 6 s,
and the machine takes in 38,000 a second, not 13,000, so that no backlog is left. 3 MB more is not enough here.

## What has been done

All three causes have been worked on. Reassembly has [a floor](../floors-in-the-plan.md), a lane holds runs for no more than twice the room that its receiver has, and [a late receipt counts](fixed/late-receipts-stop-all-saving.md).
A lookup still gives up after 4 s, throws its late answers away, and blames the witnesses.

It has not been run since, for want of an idle host.
