# The tutorial's way to count exactly once loses words that are sent again

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Test: `test_the_tally_counts_each_word_once_whichever_fail`, and the page itself under `tests/install/follow`
- Cost: none

## How it showed

Expected: each `delivered` message is in the state (F1). Step 8 of the tutorial, "Count exactly once", says that with its tally.py "a sender may send again whatever was not delivered, if it keeps the order". tally.py is taken from $SOURCE/docs/tutorial.md. It is killed, and started 7 s later. A sender streams 200 words, stops at its first failure, and sends the failed ones again in their order. Each ends `delivered`.

## Cause

The program took any tag above its last. When the oldest words timed out, later ones passed them, and the resent ones were confirmed as duplicates. The page was only ever tested with one message under way.

## Fix

It counts only the tag after its last, and rejects one that leaves a gap, as the example pipeline did already. The tutorial's two programs that keep state are now tested with many messages under way, and a crash.

The first test was seen to fail with 0b717b7d's page.
