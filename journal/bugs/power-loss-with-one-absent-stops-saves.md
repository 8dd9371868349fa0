# After a power loss, one absent machine of seven stops every save, where 0.4.0 saved at once; the error names three running machines

- Rank: 2
- State: given up
- Found by: an independent tester (a model), whose part was leads from reading
- Promises: S15, S6
- Test: tests/bugs/power-loss-with-one-absent-stops-saves.sh and `ExpectedToFail_SixThatBootTogetherSaveWithoutTheSeventh`. For the fixed parts, `AfterABlackoutEachTwoWitnessesOverFourSpareOne` and `OnlyTheAbsentWitnessIsNamedAfterABlackout`
- Cost: with five witnesses, saves wait for the absent one or its write-off

## How it showed, and its cause

**Promise** S15 now states the wait, so this is a declared step back, and journal/bugs/five-of-seven-cannot-save.md still says "fixed". S6 is broken: the changelog says that each error "names the machines to start or write off".

**Seen** None of six workers had saved after 75 s, 2 of 2. The same script on 0.4.0: all six within seconds, 2 of 2. Control (all return): saved, 2 of 2.

**Cause** (read) `are_enough` (src/protocol/record/quorum.cpp) needs every witness once most have booted. `Keeper::witnesses_in_doubt` lists the booted ones with the absent, and only the lowest three ids are shown.

## Fix

`witnesses_in_the_way` leaves out the witnesses that run, if any is absent. Its test failed without that.

The wait stays. Going on with all but one fails in the model: an entry is on three of five, and those may be the absent one and two that have booted from old disks. Other machines cannot vouch instead, since no entry waits for their disks. It would be safe if each entry took four disks, but two witnesses that die together would then stop the record, which is the more common fault. Letting any machine be the fourth disk avoids that, but a power loss would then need all but one of the whole fleet. [Five of seven](five-of-seven-cannot-save.md) is the same wait.

A second attempt [built what is safe](../rules/three-disks-of-every-quorum.md). A fleet that marks six or seven witnesses now goes on without one, and `LookalikesWithSevenWitnesses` has 0.4.0's test in that form. Its test of the record failed before. The script cannot hold even then: the model shows that a worker whose set has the absent machine must wait.

From level 9 a fleet of 30 machines seats seven by itself, and keeps them down to 24 (`Thirty.SaveAfterABlackoutFromWhichAWitnessDoesNotReturn`). It is still founded by five, so a first start waits for no more. Among 30 that each stay down once in a hundred, a reviewer (a model) calculated that all saves then stop in 0.2% of blackouts, and not 4.9%.
