# The dashboard cannot tell a clean stop that came before it started, and history forgets a departed machine

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/dashboard-forgets-stops-and-departures.sh, expected to fail
- Cost: none

## How it shows

- A dashboard that is started after an agent has stopped cleanly says "perhaps still running".
- History drops a departed machine's outages once its id is reused, and still claims all since the boot. `hearsay history` prints an id where the page has the name.
- Once some machine has left, a newly added agent often takes 2.7 s to be heard: 27 of 61, against 0 of 60 before.

## Cause

An agent tells that a machine is `stopping` only while it hears it, and an incident has no mark for a stop. So only a dashboard that was running knows. The other two were not traced.

The script stages only the clean stop.
