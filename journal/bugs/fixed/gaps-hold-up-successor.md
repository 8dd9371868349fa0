# After a burst with many expired messages, a receiver's successor got nothing until millions of old outcomes had been read

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), core
- Promises: B4, M9
- Test: `KeptFates.OfASenderThatOutrunsThemDoNotHoldUpASuccessor` in tests/sim/kept_fates_test.cpp
- Cost: A channel that makes failures faster than its sender reads them is refused with `outcomes_unread`, so it goes no faster than that

## How it showed

For 4 s every other message expired. The receiver closed and opened again, and had nothing 20 s later. About 8 million outcomes were waiting, at 5,800 a second.

## Cause

Sends were refused only while the channel's ring of eight runs had unread failures. Each call of `outcomes` emptied that, and hundreds of sends passed before the agent had filled it again.
A channel moves on only when its old fates are in the fate log, which was full. That log also took at most 10,922 runs, where the manual said 35,000, since it keeps a place for each of 32,768 ids.

## Fix

The agent marks a channel that has 1,024 runs in the log, or three quarters of a small log, and the worker refuses sends on it meanwhile. The log takes 35,000.
We did not hold accepted messages back instead: a sender that waits for a reply without reading outcomes would then wait for ever.

The gaps of one deep queue can still be more than the log takes. The channel then waits until its sender has read the excess, and `why` says so. Only `unknown` for all of them could avoid that.
`OfACrashedSenderGiveWayOnlyToASuccessor` sent its last message on a channel that is now refused. It sends it earlier, and demands the same.
