# A burst from many machines can hold a bystander's messages for 200 to 600 ms

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/burst-detours-stall-bystander.sh, expected to fail, which CI does not run
- Cost: none

## How it shows

Twelve machines each send 3 MB at the same moment, as on the minute, to one whose link has 200 Mbit/s and a shallow queue. A 13th sends a small message every 10 ms to another worker there.

Expected: that bystander waits about as long as on a plain TCP connection between the same machines. A burst fails if its slowest message takes over 100 ms and five times as long. Two of 14 may.

Seen: 200 to 600 ms against about 20, in up to half of the bursts, so one pass proves little. Nothing fails, and nobody is flagged.

## Cause

Likely cause: the senders' links turn late, so `Relay::choose` steps aside through the bystander's machine. That puts about 1 MB of the burst on its link, into the same full queue, where TCP then seems to time out.
With HEARSAY_TUNING=answer_within=1s, under which links are hardly ever late, it is rare.

CONTROL=1 gives the queue 20 ms instead of 2.
