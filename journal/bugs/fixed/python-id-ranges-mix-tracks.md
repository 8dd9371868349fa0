# In Python, an outcome's range covers ids of the other track

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Promises: M2, M3, C1
- Test: `test_an_outcome_covers_only_the_ids_of_its_own_track`
- Cost: Comparing two ids runs Python code

## How it showed

Three ordinary messages were confirmed, and an urgent one expired unread. The tutorial's `outcome.first <= id <= outcome.last` called the urgent one `delivered`.

## Cause

`MessageId` compared as its tuple does, with `track` last. C++ compares it before the incarnation and the number.

## Fix

It compares as C++ does. The fields keep their order, since programs unpack and store them. Go and C have no order of ids.

Each test that is named above was seen to fail on 0b717b7d.
