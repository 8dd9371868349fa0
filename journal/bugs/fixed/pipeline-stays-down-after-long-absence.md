# The example pipeline stays down once its workers have been removed for absence

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `test_it_comes_back_by_itself_after_the_fleet_has_removed_its_workers`, `test_it_opens_again_only_once_its_machine_can_take_it`
- Cost: none

## How it showed

Promises O8 and O12 (examples/pipeline/README.md): it "fails over with no operator", and only an aggregator that hangs needs its supervisor.

Steps: an aggregator and a gateway run on m2, each under a supervisor that restarts it if it ends. m2's agent is away for longer than `remove_after` (10 min by default, 5 s here), so the fleet removes those two workers, as joining.md says. The agent comes back. Writes must work again, at a gateway on m0 and at the one on m2. Both processes run on for good as evicted workers, log nothing of it and do not end: no shard runs, and every write is 503. With more aggregators, each such absence takes one away in silence.

## Cause

The aggregator and the gateway only asked questions and read outcomes, none of which fails with `evicted`.

## Fix

Each pulse calls `BusyFor(0)`, which does. The process then opens its worker again, without `TakeOver`, so that two of one name do not evict each other in turn.

The first fix opened only once, and ended if that failed. A removed machine must join again itself, and for 0.1 s refuses workers or has no run folder, so the first test failed now and then. It now tries at each pulse, unless the name runs elsewhere.

The first test was seen to fail on 0b717b7d, and the second with the first fix.
