# The log says to run `fleet recover` for an old disk, and that answers "nothing to recover"

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: R20
- Test: `ARivalOutlastsThePauseBetweenItsLinks` in tests/record/recoveries_test.cpp
- Cost: a rival that has gone is counted for 2 s more

## How it showed, and its cause

The two foundings had given one id to different workers, so the link was estranged, and closed every 2.5 s. Only rivals with a link were counted, and the command gives up if it sees none at any moment of three seconds: 3 of 3.

## Fix

A rival counts for 2 s after its link has closed, which is longer than the pause between dials. The test failed without the fix, and the finder's script holds with it.
