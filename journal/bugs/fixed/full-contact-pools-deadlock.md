# The urgent track deadlocks for good once workers' pools of contacts are full of outgoing channels

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `ContactTurns.PoolsThatAnOutageFilledDoNotWaitForEachOther` in tests/sim/contact_turns_test.cpp
- Cost: an eighth fewer peers with unsettled messages in a full pool

## How it shows

One ordinary fault. Promises 4 and 7 (M2, M10): each message ends in an outcome, a cut within the timeout fails
nothing and "the messages go on", and limits.md says that past 380 urgent peers "they take turns".

Steps: 36 machines of 25 workers, with default settings, which `fleet check` passes. The network drops everything for 1 s.
Just as that begins, each worker sends one urgent message of 80 bytes to each of the next 440 workers. All keep reading.
Then nearly none of the 396,000 ever arrives or gets an outcome, and no later urgent message or request moves either.
`hearsay health` finds nothing, and `hearsay why` says that running machines cannot be reached. Restarting every agent does not help.

## Cause

Cause (read): a port has one pool of contacts for both directions, here 384. Outbound::send_some takes a place for each channel
that leaves (Outbox::take_contact), and may take the last. Inbound::addressee needs a place too (Port::meet), and refuses the
run without one. Port::release_contact never folds a contact whose message is unaccepted. So once every pool is full of
outgoing channels, each waits for another. The receivers run and answer, so nothing times out. With default bounds the side
tracks of 1,000 x 8 and 500 x 12 have such pools too, and the ordinary track of 2,000 x 8 has one of 3,074.

It needs 7 GB of memory and about 6 cores. CONTROL=1 leaves the outage out.

## Fix

Contacts now have [a floor, a line and a recall](../../floor-line-recall.md). Each way keeps an eighth of the pool, and only the worker itself frees the incoming part, so there is no cycle.

A pool that is deadlocked already has no such floor. A higher `agent_memory` lets it grow one.
