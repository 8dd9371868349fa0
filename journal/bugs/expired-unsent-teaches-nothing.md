# A message that expires before it reaches the queue teaches nothing, though the manual said that its knowledge arrives all the same

- Rank: 3
- State: impossible
- Found by: an independent tester (a model), core
- Promises: K34
- Test: tests/bugs/expired-unsent-teaches-nothing.sh, expected to fail
- Cost: the promise is narrowed to messages that reached the queue

## How it showed

A message with 0.3 s to live was sent during a cut. It was `not_delivered`, and its receiver never learnt what the sender knew.

## Cause

Only runs carry knowledge, and this message never left.

## Fix

None is possible. The receiver may stay cut off, or never run, and `not_delivered` is final, so the knowledge would have to be kept and offered without limit.
Sending it when a cut happens to heal would raise a row with no message, against promise 2: a worker learns only from messages that arrive and from its own queries, and `news` names each rise with a message.
The manual now says which messages it means. The script still fails.
