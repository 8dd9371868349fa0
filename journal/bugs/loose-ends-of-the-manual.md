# The manual omits some facts that still hold

- Rank: 3
- State: open
- Found by: an independent reader (a model)
- Test: none yet
- Cost: none

## How it shows

- how-it-works.md paces a returning zone for 4 s, and omits the backlog's slice of 20 s.
- benchmarks.md compares commits and excuses runs.
- A *run* is a channel's batch in the glossary, a writer's stream in the format of logs, and an agent's start in the code.
- Most of Z30 to Z36 in [the list of promises](../PROMISES-0b717b7d.md) have not been put back.

## Cause

The last were cut when the manual was shortened.
