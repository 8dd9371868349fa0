# `unheard_for` can be 0.1 s too long after a reply that came too late for its request

- Rank: 3
- State: open
- Found by: the simulator
- Promises: how exact a presence is
- Test: `Simulator.SeedsFrom530`, expected to fail
- Cost: none

## How it showed

Seed 530 fails as `stale freshest`: an age of 1.390 s, where 1.296 was true. It errs on the safe side, but by more than the manual allows.

## Cause

The reply's acceptance is never noted: by reading, it expires first, and a reply owes no row. The subject's last word was a reply to a request that had timed out, and another worker learnt its event 15 ms later. The age goes back to about the message before that one, which had expired.

## Fix

[A patch](../trials/date-a-given-up-reply.patch) dates such a reply by its send. It is untested. If the seed passes after an unrelated change, the bug is not fixed: stage it instead.
