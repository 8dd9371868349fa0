# One worker that did not read kept replacement workers on another machine from opening

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), core
- Promises: O1
- Test: `EarlierMessages.ThatAreQueuedDoNotKeepARetiredSendersMemory` in tests/sim/earlier_messages_test.cpp
- Cost: none

## How it showed

Ten workers each left one message in a paused receiver's queue, and were replaced. After three such rounds a new worker could not open until that receiver read.

## Cause

A departed worker's mailbox was kept while any of its channels awaited an outcome, though nobody could ever read that.

## Fix

It is kept only while it holds messages that have yet to reach a queue.
