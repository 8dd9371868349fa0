# Workers that make no call keep the memory of an old burst, so that joins do not open

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/busy-workers-keep-spare-memory.sh, expected to fail
- Cost: none

## How it shows

Plain use. Promise 6: "a slow, stopped or dead worker holds up only its own channels. Other workers on its machine go on."

Steps: three machines with default settings. Eight workers of m0 each send a burst of 8 MiB, which is delivered. They then compute, under
`busy_for`, and make no call. 17 further workers join m0, which has room for them. Only 10 open. The next is accepted into the fleet but
does not open, for as long as the eight make no call. No message is under way.

## Cause

Cause (read): only a worker lowers its own `send_extent`, in SendBuffer::tend. Until then SendLimits::extent counts it as committed,
though every block is free, and Residents::share_memory admits nobody. The agent cannot take back what it lent.

CONTROL=1 has them call the library ten times a second.

## What a fix needs

The agent cannot tell a worker that is between calls from one that is paused while it fills a block, and releasing that block would zero a payload. A worker with a deep buffer would have to raise a word around each send, and look at its limit after that. The agent could then release the payloads past the limit once the word is clear and its outbox empty. The chain and tickets must stay until the worker has followed them. That costs a fenced store a send, which has not been timed.
