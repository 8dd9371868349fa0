# A sender that seldom reads its outcomes can hold up others' messages

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Promises: promise 6
- Test: none
- Cost: none

## How it showed

At the least memory bounds, one sender had many messages rejected, and read its outcomes every 1.5 s. Another sender's message to the same receiver waited 16.6 s.

## Cause

Not traced. A receiver whose table of outcomes is full waits for a sender that is still reading, and that slows all of its channels.
