# Small, frequent commits keep another log's large one from being saved

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/busy-logs-starve-another.sh, expected to fail, which CI does not run
- Cost: none

## How it shows

Promise (docs/promises.md 6 and 7; docs/reference/logs.md): with too little network, all get a share, and no worker holds up another.

Steps: five healthy machines on links of 100 Mbit/s. Four workers on one of them each commit 1.5 MiB, wait until that is saved, and go on. A fifth
commits 8 MiB once, which a fair share would carry in 7 s. It is not saved for as long as the others go on, and its error names no cause.
With LOSE=1 the fifth has saved those 8 MiB before, a member loses power, and it commits 100 bytes: the repair starves in the same way.

CONTROL=1 stops the four first.

## Cause

Cause (read): LogGate::pull_for_all serves the head that lacks least, stops at the first that lacks much, and has no ageing or turns. LogProgress::tick
reports progress with any log as progress with all that wait, so the member is not replaced either, and no obstacle is shown.
