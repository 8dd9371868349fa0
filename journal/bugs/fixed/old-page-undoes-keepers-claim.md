# `freshest` can name a keeper's earlier stamp with a `feed_age` that is too short

- Rank: 3
- State: fixed
- Found by: the simulator
- Promises: S34, L1
- Test: `AnOldPageDoesNotPutBackAKeepersClaimThatHasEnded` in tests/formats/scripted_peer_test.cpp
- Cost: a page is sometimes asked for twice

## How it showed

`feed age`, 30 to 50 ms short, in two seeds of 26,000: 90013530 on 800e4bc, and 91002068 on no commit. Only the second was traced.

## Cause

A machine asked for all of a feed twice. The page that answered the first ask came after the second had begun a new tail. It put back claims that bulletins had since replaced, and no tail reached back far enough to replace them again. The view went on showing the later time.

## Fix

A page is dropped if it is older than what the view vouches for, unless the tail reaches back to it. The test sets the time shown by hand, since a scripted peer cannot make the agent ask twice.

An independent tester (a model) saw ages up to 0.25 s too short on real agents, in 4 of 4 runs with short cuts. With this fix and [a later one](keeper-behind-without-need.md), one run of 100 s showed none, but [more runs did](keeper-feed-age-short-after-cut.md).
