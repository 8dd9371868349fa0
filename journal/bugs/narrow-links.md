# At 200 kbit/s most senders get nothing through, and at 50 messages to a running receiver fail

- Rank: 2
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: tests/bugs/narrow-links.sh, expected to fail
- Cost: none

## How it shows

At 200 kbit/s most senders get nothing through; at 50, messages to a running receiver fail; a false MTU warning.

Sources: A tester of 3cb2bf44.

## What is known

On the real programs at 200 kbit/s, eight senders each got 9 or 10 messages of 4 KB through in 30 s, and none failed. At 50 kbit/s none got any.

In the simulator at 50 kbit/s, a machine with two links sent 979 frames and 259 KB in 30 s, of which 32 KB were messages that arrived. A frame goes on each link ten times a second whatever it carries, so signs of life alone fill such a link. Sending those less often would need longer silences before a link is given up.

## Staged

A model has since staged this on the real programs of 0b717b7d. At 50 kbit/s, eight senders got one message or none through in 30 s, where an even share is five. None failed.
