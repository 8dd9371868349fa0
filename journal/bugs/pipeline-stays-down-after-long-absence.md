# The example pipeline stays down once its workers have been removed for absence

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promises O8 and O12 (examples/pipeline/README.md): it "fails over with no operator", and only an aggregator that hangs needs its supervisor.

Steps: an aggregator and a gateway run on m2, each under a supervisor that restarts it if it ends. m2's agent is away for longer than
`remove_after` (10 min by default, 5 s here), so the fleet removes those two workers, as joining.md says. The agent comes back.
Writes must work again, at a gateway on m0 and at the one on m2. Both processes run on for good as evicted workers, log nothing of it and do
not end: no shard runs, and every write is 503. With more aggregators, each such absence takes one away in silence.

CONTROL=1 has the agent away for as long, under the default `remove_after`.

## Cause

Cause (read): examples/pipeline/aggregator.go, `runAggregator`, and gateway.go, `runGateway`, call only `Group`, `Owners`, `Presence` and
`Outcomes` on their own worker. None of those fails with `evicted`, so neither learns that it must open again or exit.
It needs Go, and SOURCE, the project's root, which defaults to the current folder.
