# In a calm fleet whose rows do not all fit, a worker that excludes one other does not get a reliable `freshest`

- Rank: 2
- State: open
- Found by: an independent tester (a model), fixes to freshest
- Promises: B8, K17, K27
- Test: tests/bugs/large-fleet-exclude-never-reliable.sh, expected to fail
- Cost: none

## How it showed

At 2,000 workers on 8 machines, a worker that excluded one other never got a reliable answer about a quiet subject whose three best holders shared its machine.

## Cause

Two places are saved for other machines, so only two are exact. The rest takes rows, and the first version needed those of all workers.

## Fix

The proof now needs only the rows on the subject's machine and the better holders', which is a few dozen at 8 workers a machine. With 250 a machine and little memory they still do not fit, so the script still fails; the answer says that it is not reliable.

Four exact places besides the saved ones would close it, for about 200 more bytes for each id.
