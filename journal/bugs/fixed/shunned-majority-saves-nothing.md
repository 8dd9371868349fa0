# Two of five machines return after two others have gone, and the three that are up can save nothing

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: S16, S17
- Test: `ShunnedMajority.SavesWithoutEither`
- Cost: none

## How it showed

m3 and m4 were paused. m1 and m2 crashed, and m3 and m4 woke. m0, m3 and m4 saved nothing, and no log said why.

## Cause

m0 had pledged to m1 and m2 that nothing of its depends on m3 and m4. Only the word of a holder ends that.

## Fix

None yet. The agent now logs which machines it shuns, and the ways out: start m1 or m2, or retire both and write them off. Each has a test.

**Tried: end the shunning once the machines that are back make a majority.** It gave a wrong version. m0 cannot tell a crash of m1 and m2 from a cut, behind which they still hold the pledge. Version 2 is saved on m0, m3 and m4. Then m3 and m4 go, and m0's agent restarts without its copies, beside m1 and m2. It catches up by the pledge, and the three give version 1 as sure, with one disk lost. `SavesNothingThatTheHoldersWouldDeny` is that history, and failed with this change.

So the stall is needed for as long as holders alone can honour a pledge. The two majorities share only m0, and a note on its disk goes with the disk. A pledge that expires would be of no use to a machine that is off for longer.

**Not shown to be impossible.** A first proof let m0 boot beside m1 and m2, and was wrong: such a boot is not known to enough machines, so m0 took no copies and did not catch up. That suggests a fix. Within one boot, m0 could go by its own shared memory, and after a boot it could need the answers of more than half of the others. But [the leavers' proof](../../rules/leavers-hold-nothing-alone.md) also rests on every end of a pledge being known to a holder, and would have to be made anew. That was not tried, since a mistake there turns a wait into a wrong version.

Pledges and leavers went with [named sets](../../named-sets.md), and this with them.
