# Urgent load within a machine stops its ordinary messages

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `WithinAMachine.UrgentLoadLetsAnOrdinaryMessagePass` in tests/sim/fair_shares_test.cpp
- Cost: 128 KiB more in a machine's session with itself

## How it shows

Plain use. Promise 7 (I4): with too little CPU "every sender gets a share".

Steps: one machine with 98 workers, and an `agent_memory` of 1 GiB for them. 96 send urgent messages of 4 KB to each other in a ring,
as fast as those are read. One ordinary message of one byte between the other two then does not arrive until that load ends.
(With 40 or 48 senders it mostly waited over 3 s, and with 26 in default bounds up to 0.8 s.)

## Cause

Cause (read): only Sessions::prepare sets `has_express`, and it is never called for the session of a machine with itself. So all
tracks share that small lane, and Outbound::fill lets the side tracks fill it first, every time. Nothing is kept for ordinary channels.

CONTROL=1 sends the same load as ordinary messages.

## Fix

That session now has an express lane too, so neither kind can fill the other's. Any new session has one from its start, and not only from its first quiet moment.
