# A request with no deadline hangs if it was confirmed and its reply is then lost

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), leads from reading
- Promises: U4, B4
- Test: `EndingWaits.ARequestWhoseReplyWasGivenUpFailsAndNoOther` and `EndingWaits.AConfirmedRequestFailsOnceItsServerHasEnded` and `EndingWaits.AConfirmedRequestWaitsForAsLongAsItsServerWorks` in tests/sim/ending_waits_test.cpp
- Cost: a server keeps 80 bytes for each such reply until it has arrived. Past 8,192, each asker has one at a time

## How it showed

A server confirmed a request, and replied during a cut of 8 s. The request had not ended 30 s after the cut.

## Cause

Only its reply, its own failure or its deadline ended a request, and a reply had no outcome.

## Fix

Each side tells what only it can know. A server follows its replies to requests with no deadline, and sends word of each that is given up. An asker fails a confirmed one once its reader has been gone or unheard for `delivery_timeout`. The asker's half alone would miss a cut that it slept through, or one of one direction.

The first version gave up too much: [requests that a successor had confirmed](successors-reply-is-given-up.md), and [replies that waited for room](waiting-replies-called-unanswered.md). [One hang was mended later](request-to-first-start-still-hangs.md). Requests with deadlines are left to those.
