# Retired jobs with a message to a stopped worker keep their mailboxes, until none can join

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/retired-jobs-keep-their-mailboxes.sh, expected to fail, which CI does not run
- Cost: none

## How it shows

One ordinary fault. Promise 6: "a slow, stopped or dead worker holds up only its own channels". Y6: memory follows the joined
workers of the moment.

Steps: three machines with default settings. A collector on m1 is stopped. Short jobs join m0 one after the other. Each sends the
collector one urgent message, and closes with `retire_at_close`. After 29 of them m0 has no live worker, and yet no worker can join
it, even one that has nothing to do with the collector, for as long as that stays stopped. A fuller machine needs fewer jobs.
`health` shows the new workers as `never_started`. Only a warning in the log of the agent names a cause.

## Cause

Cause (read): Residents::sweep keeps the whole mailbox of a retired worker, 7 MiB of the plan, while one message in it waits for room,
and there is no limit to that. Those count as `Commitments::departed`, so `has_room` is false, and Residents::admit_waiting admits none.

CONTROL=1 leaves the collector running.

## What a fix needs

A paused receiver fails no message, so these must be kept somewhere. Giving back the unused parts of such a mailbox would, by the plan's figures, only move the limit from 29 jobs to about 100. Its ring must also stay while a closed handle may hold a payload. So the messages have to move to the disk, or to one outbox that all departed workers share.
