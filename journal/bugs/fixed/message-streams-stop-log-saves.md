# Streams of messages to a keeper stop the saves of logs

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `BesideStreams.OfLargeMessagesALogIsSaved` in tests/sim/fair_shares_test.cpp
- Cost: a log's pages can take a third of a lane that large messages fill

## How it shows

Plain use. Promise 7 (I4): with too little network or CPU "every sender gets a share". J2: "a save costs only what was appended".

Steps: three machines with default settings, and a link of 1 Gbit/s to m1. (RATE=0 leaves it unlimited, and shows it too.) Four workers
of m0 send messages of 32 KB to workers of m1, as fast as those take them. Another worker of m0 commits 1 MiB to its log. Alone that is
saved in 0.03 s. Beside the streams it is not saved until they end, while published state passes in milliseconds. The timeout tells
the operator to check the link and the disk of m1.

## Cause

Cause (read): Exchange::fill lets versions and messages go first by turns, but always calls `fill_pages` last. Messages of over 8 KiB
share the bulk lane with pages and fill it each time, so PageAnswers::give never finds `has_room`.

CONTROL=1 runs the same streams the other way, from m1 to m0.

## Fix

Pages now go first in a third of the fills, as versions and messages each do.
