# The rows of a starved machine are over 1 s old although only 48 rows are asked about

- Rank: 3
- State: open
- Found by: an independent tester (a model), known
- Promises: K12
- Test: tests/bugs/asked-rows-go-stale.sh, expected to fail
- Cost: none

## How it showed

With one agent held to 2% of a core, 4% of the answers about its rows were over 1 s old, and up to 9 s. The ages were honest.

## Cause

Not traced. A starved agent sheds rows first, and a machine that has refused a pull is asked only at 750 ms.

## Fix

Not tried, for lack of time.
