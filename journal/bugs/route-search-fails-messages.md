# While a route is sought among many cut links, messages to running receivers fail

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none
- Cost: none

## How it shows

20 machines cut to a tree: 590 messages to running receivers failed. Answered by a new line in faults.md.

Sources: [independent-check-0.5.0](../independent-check-0.5.0.md).
