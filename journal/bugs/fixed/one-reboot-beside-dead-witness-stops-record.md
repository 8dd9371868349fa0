# With one witness of four down, a single reboot stops the record, saves and sure fetches for good

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was the record and membership
- Promises: R2, S5
- Test: `EachOfThreeCanBootBesideADeadFourth` in tests/record/stalls_test.cpp; `Model.record.HoldsWithOneSidelined`
- Cost: one entry when a witness of an even number goes away

## How it showed, and its cause

**Takes** Two ordinary faults, at any distance in time. By reading, the same holds for one dead and one reboot among three, and for two dead and one reboot among five with no spare machine.

**Promise** R2: "A change needs most witnesses, or all once most have booted together". Only one of four has booted. S5: a fetch is sure "with most witnesses and one member that has not booted since it joined".

**Seen** 75 s after the reboot no worker can join, w0 cannot save, and its fetch is unsure: 3 of 3. The churn load met it too. After only a restart of that agent, all works: 2 of 2.

**Cause** (read) `are_enough` (src/protocol/record/quorum.cpp) needs a majority of *admitted* lives, or else every witness. The booted one can be admitted only by an entry, and the dead one unseated or removed only by one.

## Fix

[Quorums go by votes](../../rules/quorums-go-by-votes.md). The absent witness is sidelined, so two named lives of the other three are enough while three answer. The test failed without the fix, and the finder's script holds with it.

One dead and one booted among three, or two dead and one booted among five, still wait. There the last entry may be on only the dead and the booted, whose disk may be an old one: `Model.record.NeedsLives`.
