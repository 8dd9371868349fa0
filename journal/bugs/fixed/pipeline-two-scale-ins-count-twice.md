# Pipeline: after a crashed hand-over, two scale-ins at once count samples twice, for good

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was backups and the examples
- Promises: see below
- Test: `test_a_leaver_that_waits_for_its_turn_drops_the_gifts_of_a_failed_try` in tests/cli/test_pipeline_hand_overs.py
- Cost: none

## How it showed, and its cause

**A regression** by this script: 0127566e's pipeline is exact, 2 of 2. **Part** Examples.

**Takes** A rare combination: a leaver was killed in its hand-over and restarted; later it and another get `SIGUSR1` together, and both pass `awaitTurn`. The script makes that likely by pausing one agent for 250 ms; without the pause it held 4 of 4. The README does say "Stop one aggregator at a time".

**Promise** examples/pipeline/README.md: "totals stay exact through a scale-in, and through a crash at any step of it".

**Seen** 20,000 confirmed, and the query gives [20700, 21820]: 3 of 3. The control, one after the other, is exact.

**Cause** (read) `tryToHandOver` (retiring.go) sends its roll to no draining member. That one keeps the gifts of the crashed try, which count once the giver retires, beside those of the second try. It is another cause than that of pipeline-two-scale-ins-lose-series.

**The finder's idea for a fix** Let only one aggregator drain at a time, or have one that waits for its turn read on and get the roll.

## Fix

It came with [the new hand-over](../../rules/a-hand-over-commits-in-one-step.md). A leaver now reads on until its turn, so the roll goes to every member. [Taking turns](pipeline-two-scale-ins-lose-series.md) was not enough by itself.
