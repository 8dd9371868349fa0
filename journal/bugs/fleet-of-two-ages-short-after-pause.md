# In a fleet of two, a paused machine gives ages that are too short

- Rank: 1
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: tests/bugs/fleet-of-two-ages-short-after-pause.sh, expected to fail
- Cost: none

## How it shows

The lone one of two machines gives ages by its own stopped clock.

Sources: [pause-first-moments](pause-first-moments.md), "What is left".

## Staged

A model has since staged this on the real programs of 0b717b7d. After a pause of 6 s, a reliable answer gave 5.2 s for a worker that had crashed 11.1 s before.
