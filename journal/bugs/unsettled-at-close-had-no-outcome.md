# Once, a sender had no outcome in 60 s for a message that its receiver left unsettled at `close`

- Rank: 2
- State: open
- Found by: CI
- Promises: every message has an outcome
- Test: none
- Cost: none

## How it showed

[It could not be repeated](../quick-and-steady-ci.md#two-failures-by-chance-that-are-not-traced).
