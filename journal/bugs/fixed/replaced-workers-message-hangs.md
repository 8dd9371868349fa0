# After a batch of workers was replaced, messages from the new ones were dropped and never got an outcome

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), messages
- Promises: B4, M2, M8
- Test: `Replacing.NewWorkersReachOneThatAnswersThemBeforeItHasLetGoOfTheOld` in tests/sim/turnover_test.cpp
- Cost: a mark in each ask, and 672 bytes for each contact beyond the plan

## How it showed

127 workers were retired and replaced. 52 of the new ones' first messages to a worker that also wrote to them were never received, and had no outcome after 70 s.

## Cause

A run that found the contacts full was dropped. Only `Resident::add_contact` asked for it again, and that was skipped when the receiver's own send had made the contact.

## Fix

[The sender's question repairs any dropped run](../../rules/the-question-repairs-a-drop.md). A contact is also made beyond the plan, as a sender's always was, and one that the run folder has no room for is logged. The test failed before the fix. The script failed before, and holds now: all 127 are delivered.
