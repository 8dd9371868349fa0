# A kill of the receiver's agent, or a restart while its run folder is full, turned outcomes `unknown` for a sender that is far behind

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), later fixes to messages and state
- Promises: M9, M15
- Test: `KeptFates.OutlastTheReceiversAgentWhereverItDies` and `KeptFates.OutlastItWhileItsRunFolderIsFull` in tests/sim/kept_fates_test.cpp
- Cost: Notes are written for every 512 gaps, or 8 in a compact mailbox, and take as much memory again as the archive's unwritten pages. With a full run folder a reader may wait 200 ms for the disk

## How it showed

A sender was 15,000 gaps behind, and the receiver's run folder was full. After a restart about 8,400 confirmed messages, and as many expired ones, were `unknown`. A kill did the same with any run folder (known bug 20).

## Cause

The notes of the archive were made only at an orderly stop, and only in the mailbox.

## Fix

The worker's ring is the journal, and the notes are its checkpoint: see [the rule](../../rules/fates-are-kept-until-read.md). Both tests fail with the notes taken out.
`FarBehind.ANewAgentCallsTheOlderOnesUnknown` demanded the bug. It now removes the notes first, and `ANewAgentKnowsThemAll` demands exact outcomes.
