# Beside a newer agent, a program of 0b717b7d gets answers that are not reliable, and whose `doubt` is `none`

- Rank: 3
- State: open
- Found by: an independent tester (a model), who tried [the rule of evidence](../evidence.md)
- Promises: A1
- Test: tests/bugs/old-client-has-no-doubt.sh, expected to fail, which CI does not run
- Cost: test `reliable`, or rebuild the program

## How it shows

While a machine's word is late, `reliable` is rightly false, and `doubt` does not say why.

## Cause

The agent sets `Pulse::has_later_doubt`, which that release heeds in `reliable` and not in `doubt`. Every field that would give it a doubt gives a false one, and also changes what its workers and agents do.
