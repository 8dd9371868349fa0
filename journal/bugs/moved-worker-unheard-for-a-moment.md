# A worker that has just moved can be `machine_unheard` for a moment, though its machine is in reach

- Rank: 3
- State: open
- Found by: the project's benchmark
- Promises: the causes of silence
- Test: none
- Cost: none

## How it showed

[The study of unusable polls](../unusable-polls.md) has it. Asking again gives the right cause.
