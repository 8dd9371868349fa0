# `waited` is too long by up to a 2,048th of the time that a message stayed at its sender

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Promises: M24
- Test: tests/bugs/waited-is-rounded-up.sh, expected to fail, which CI does not run
- Cost: none

## How it shows

On one machine, 40 urgent messages waited at their sender for 36 s. `waited` was up to 16 ms longer than the time from before the send to after the receive. The header promises a tick of the kernel.

## Cause

`Letterhead::way` is a `ShortSpan`, which keeps 11 bits and rounds up. A cure needs a wider field in the mailbox, which old workers read too.
