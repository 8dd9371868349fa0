# In a fleet of two, a paused machine gives ages that are too short

- Rank: 1
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none
- Cost: none

## How it shows

The lone one of two machines gives ages by its own stopped clock.

Sources: [pause-first-moments](pause-first-moments.md), "What is left".
