# Urgent streams on a narrow link shut out ordinary messages, saves and fetches

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `BesideStreams.OfUrgentMessagesOnANarrowLinkAnOrdinaryOnePasses` in tests/sim/fair_shares_test.cpp
- Cost: urgent streams leave a quarter of a full link to others that wait

## How it shows

Plain use on a narrow link. Promise 7 (I4): with too little network "every sender gets a share". S4: no backlog delays a fetch.

Steps: three machines with default settings, and a link of 20 Mbit/s to m1. Eight workers of m0 send urgent messages of 4 KB to workers
of m1, as fast as those take them. (Three are enough.) For 5 to over 50 s at a time, nothing else gets from m0 to m1: an ordinary message
of one byte, the copy of a published state, which m1 must have before it is saved, and the answer to a fetch. At 50 Mbit/s eight
senders made them wait for 10 s.

## Cause

Cause (read): Links::choose_load means to give "each kind a segment in every frame", but only in frames with `LinkWindow::room`.
Express segments go by the larger `express_room`, and keep more in flight than `fed_`, so `room` stays 0 and the other kinds get none.

CONTROL=1 sends the same streams as ordinary messages.

## Fix

While only express segments have room in a link's window, the others get one byte for each three of theirs. Light urgent traffic earns them little, so it waits no longer than before.
