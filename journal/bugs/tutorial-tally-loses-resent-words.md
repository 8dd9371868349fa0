# The tutorial's way to count exactly once loses words that are sent again

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Expected: each `delivered` message is in the state (F1). Step 8 of the tutorial, "Count exactly once", says that with its tally.py
"a sender may send again whatever was not delivered, if it keeps the order".
tally.py is taken from $SOURCE/docs/tutorial.md. It is killed, and started 7 s later. A sender streams 200 words, stops at its first
failure, and sends the failed ones again in their order. Each ends `delivered`. CONTROL=1 starts it again after 1 s.

## Cause

Cause: the program, not the library. The oldest words time out, while later ones that were already sent reach the successor.
`message.tag > last` then takes the resent words for duplicates, and confirms them. It must refuse a tag above `last + 1`.
