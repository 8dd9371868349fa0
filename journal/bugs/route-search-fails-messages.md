# While a route is sought among many cut links, messages to running receivers fail

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: tests/bugs/route-search-fails-messages.sh, expected to fail, which CI does not run
- Cost: none

## How it shows

20 machines cut to a tree: 590 messages to running receivers failed. Answered by a new line in faults.md.

Sources: [independent-check-0.5.0](../independent-check-0.5.0.md).

## Staged

A model has since staged this on the real programs of 0b717b7d. 450 of 8,000 messages failed.
