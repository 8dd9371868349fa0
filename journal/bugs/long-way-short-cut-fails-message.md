# At a round trip of 1.4 s, a cut that is shorter than the timeout fails its message

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: tests/bugs/long-way-short-cut-fails-message.sh, expected to fail, which CI does not run
- Cost: none

## How it shows

At a round trip of 1.4 s or more, a cut of 4.8 s (under the timeout) fails its message, 15 of 16 seeds.

Sources: [leads](../leads.md).

## Staged

A model has since staged this on the real programs of 0b717b7d. Three messages of three failed.
