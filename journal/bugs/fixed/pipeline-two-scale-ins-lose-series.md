# Pipeline: two scale-ins at once lose one leaver's whole table, if an agent pauses for a second

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was backups and the examples
- Promises: see below
- Test: `test_a_second_leaver_waits_for_a_hand_over_that_it_had_not_heard_of` in tests/cli/test_pipeline_hand_overs.py
- Cost: none

## How it showed, and its cause

**A regression**: 0127566e's pipeline keeps all, 3 of 3. **Part** Examples.

**Takes** An ordinary fault: `SIGUSR1` to two aggregators together, as an autoscaler would, while the agent of the one with the lower id is paused for 1 s. The README does say "Stop one aggregator at a time", but the code and the journal's rule say that leavers take turns.

**Promise** examples/pipeline/README.md: "Deploys, moves and scaling lose nothing", and "totals stay exact through a scale-in".

**Seen** 20,000 confirmed, and the query gives [16160, 16280]: 3 of 3. The control, with no pause, is exact.

**Cause** (read) retiring.go has two orders of turn that disagree. `awaitTurn` is first come, by a view that may be stale. `tryToHandOver` is lowest id first. So the lower id can begin while the higher is already handing over. Its roll still lists the higher, and so voids that one's gifts (`settleGifts`) after they were `delivered`. The higher then retires.

**The finder's idea for a fix** After `LeaveGroup`, whose return has a fresh view, go on only in an order that both must see alike, such as that of the record's entries. Or keep gifts by giver, let a roll void only its sender's, and have a leaver that holds a member's gift wait for that member.

## Fix

It came with [the new hand-over](../../rules/a-hand-over-commits-in-one-step.md), whose author wrongly took a wait before `LeaveGroup` for a lock. Now a leaver that sees another begins only if that one yields, which it does only to a lower id that it sees leaving, and only until it has begun itself. The later of two leavers always sees the earlier, so at most one is handing over.
