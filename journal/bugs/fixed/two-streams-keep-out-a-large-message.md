# Two streams of a worker keep its large message out of the send buffer

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Test: `BesideStreams.OfItsOwnSenderALargeMessageFindsRoom` in tests/sim/fair_shares_test.cpp
- Cost: while such a send waits, its sender's streams drain once for each bufferful

## How it shows

Plain use. Promise 7 (I4, I5): "every sender gets a share", and channels take turns. faults.md allows this only beside
"several stuck channels". These two are not stuck: they move at the rate of their link.

Steps: a file of 500 machines of 8 workers, with default settings, of which three run. Two threads of one worker stream messages of
1 KB to m1, over 100 Mbit/s. A third waits in `send` with 1 MB for an idle worker on m2. It gets no room for 18 s or more,
while hundreds of times its size pass it. (The send buffer has 3.4 MiB there, and 3.0 among 1,000 machines.)

## Cause

Cause (read): a waiting send claims room only against its own channel (RoomClaims::must_give_way). Under SendBuffer::admits two busy
channels leave a third of the buffer free, less a block for each worker of the fleet, and they take each block that comes free.

CONTROL=1 has one stream.

## Fix

Once other channels have passed a waiting send by a whole buffer, and its own channel is idle and its receiver alive, busy channels take no more until they have drained. If it has no room even then, stuck channels have that, and the others may pass it by another buffer.
