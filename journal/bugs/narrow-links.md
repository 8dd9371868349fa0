# At 200 kbit/s most senders get nothing through, and at 50 messages to a running receiver fail

- Rank: 2
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none
- Cost: none

## How it shows

At 200 kbit/s most senders get nothing through; at 50, messages to a running receiver fail; a false MTU warning.

Sources: A tester of 3cb2bf44.
