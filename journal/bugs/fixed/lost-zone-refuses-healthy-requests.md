# Requests to a lost zone fill the urgent buffer, so that those to healthy workers are refused

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Test: `DeadReceivers.LeaveRoomForRequestsToTheLiving` in tests/sim/fair_shares_test.cpp
- Cost: a first message of up to 4 KB to a dead receiver can be refused sooner

## How it shows

One ordinary fault. Promise 6: a dead worker holds up only its own channels. faults.md, Stuck channels: those to a lost
zone "leave about a third free". The changelog lists this as fixed.

Steps: 12 machines of 16 workers in three zones, with default settings. One worker makes 60 requests of 4,000 bytes a second,
to all others in turn. One zone is killed. From 3 s later, and for as long as the zone is away, about half of the requests to
healthy workers with idle channels are refused with `no_room`, in stretches of over 2 s.

## Cause

Cause (read): SendBuffer::admits returns early if `!is_ordinary`, so the first message of a channel skips `kept_for_living` if it
has at most 16 blocks (4 KB), and may take the last sixteenth too. The urgent track has 832 blocks, so about 50 dead receivers
take them all. The ordinary track does the same: with 12,480 blocks and 1,500 dead receivers, a third of the healthy sends were
refused. 500 x 8 has 13,760 blocks, and 1,333 receivers in a zone.

CONTROL=1 kills nothing.

## Fix

The third that is kept for the living now binds small first messages too. Only a message of one block is exempt, since each channel has its own block for that.
