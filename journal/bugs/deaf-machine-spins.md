# A machine that hears nobody and has full lanes can spin

- Rank: 2
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none. It did not show when it was staged
- Cost: none

## How it shows

A deaf machine with full lanes sets a timer microseconds ahead each turn.

Sources: [leads](../leads.md); seeds 5100046, 5100249 on a lost tree; both pass now.

## Staged

A model staged this on the real programs of 0b717b7d, and it did not show. With eight workers' send buffers full and all that came in dropped, the agent took 2% of a core at most, for 15 s.
