# Machines that start on empty disks take their first file's witnesses for agreed, and split the fleet

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), as a lead; shown in the simulator by the model that fixed it
- Promises: S4
- Test: `LateWordOfThree.EmptyDisksDoNotAgreeToAChangeOfWitnesses` in tests/sim/late_word_test.cpp
- Cost: such a machine waits for the earlier witnesses as the others do

## How it showed

New machines started with a file that made them the witnesses, which the old machines never got. All were in touch for 10 s. After a cut, a worker moved to a new machine and saved, and its old home gave the old version as sure.

## Cause

An empty disk settled on its first file. Most witnesses of that file had thus "agreed", so the earlier ones no longer counted, although the new machines had been told of them.

## Fix

An empty disk learns which machines are agreed on from the first that knows. It now takes the agreed witnesses from the same answer. Empty disks that meet nobody else remain [the limit that promise 8 names](living-witnesses-given-up.md).
