# Small streams to a machine keep a large message to it from ever leaving

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Test: `ALargeRecord.KeepsItsPlaceInLineThroughAFillThatDoesNotComeToIt` in tests/sim/fair_shares_test.cpp
- Cost: a large record that has expired can hold up the line for a second

## How it shows

Plain use. Promise 7: "with too little network or CPU ... every sender gets a share". faults.md, Overload: "the
channels between two machines take turns".

Steps: 16 machines with default settings, and m0's way out limited to 400 Mbit/s. Two workers of m0 stream messages of 1 MB to
14 machines. Four others stream messages of 1 KB to 16 workers of m1. One more sends a message of 1 MB to an idle worker of m1.
That one does not leave for as long as the streams last (here 30 s), while hundreds of later ones of its size do.

## Cause

Cause (read): a record over 64 KiB must reach the head of StreamMemory::waiting_. A session keeps its place there only if each
fill asks again: `offer` clears `large.wanted`, and `note_filled` calls `stop_waiting` if it is still 0. But Outbound::send_round
ends when the small lane's credit does, and ReadyChannels::end_round puts the waiting channel behind those that were served. So
most fills never reach it, and the session goes to the back of the queue again and again. A slice that ends does the same.

CONTROL=1 leaves the small streams out.

## Fix

A session keeps its place through any fill that leaves work undone. It loses it only once its record has not been offered for a second.

A simulated fleet with the same streams did not show the bug, so the test plays the fills itself.
