# An old machine that is emptied as its agent says buries the refounded fleet's saves from its run folder

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), who tried [the fix for two foundings](../../rules/foundings-share-only-the-record.md)
- Promises: S1, S2
- Test: `RunFolderOfOldFounding.BuriesNoSave` in tests/sim/refounding_test.cpp
- Cost: the exit with 8 evicts that machine's workers. One whose disk was emptied before that exit must have it emptied again

## How it showed, and its cause

The machine had not booted. It exited with 8, the operator moved its state folder aside, and sure fetches then gave the old version: 5 of 5. The new agent found that version in the mailbox, with its higher `moves`, and saved it. The earlier script had also removed the run folder, which nothing asks for.

## Fix

An agent that stays out marks its run folder as superseded, so the next makes it afresh. The run folder also names its founding. With an empty disk the agent greets under that, and stays out of another founding in which any worker has fewer moves than it had in force. It then writes no record, or the next agent would take the copy that this one made from the mailbox for the new founding's.

The test failed without the fix, and the finder's script holds with it. It had [a hole](run-folder-buries-saves-after-a-move.md), and [was too wide](one-move-discards-unbooted-machines-state.md).
