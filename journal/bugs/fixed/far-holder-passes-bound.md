# When a machine's word takes over 2 s to come, a reliable `freshest` lags by more than it says

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), leads
- Promises: K2, K21
- Test: `Distance.AnAnswerAdmitsTheLagOfAFarMachineThatItDoesNotName`
- Cost: while any heard machine's claims are 2 s old, every holder and reader is marked `behind`, and an empty answer is not reliable

## How it showed

With 2.3 s from the best holder's machine, a near holder was named with an earlier event and a `feed_age` of about 0.

## Cause

An entry's `feed_age` was only that of its own machine. A late machine whose holder was not named yet showed only in `machines_behind`.

## Fix

From 2 s on, the oldest heard machine's lag is the least `feed_age` of every holder and reader. The answer stays reliable, so one slow machine withholds nothing. An empty answer has no age to show it, and is not reliable.

The first form raised the age after `behind` had been set, so an entry could be 2 s old and not marked. A recorded run of the history checker showed that.
