# A blocking `send` of a larger message is starved by another thread's small sends to the same slow receiver

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: M33, C7
- Test: `RoomClaims.*` and `WaitingForRoom.*` in tests/runtime/waiting_for_room_test.cpp; `test_a_large_send_that_waits_in_slices_gets_through_a_stream` in tests/python/test_refusals.py
- Cost: While a send waits, smaller ones to that peer find no room once they have overtaken it by its size. In Python that lasts 50 ms past the end of the wait

## How it showed

A send of 256 KiB timed out after 10 s, while 30,000 later sends of 200 bytes were accepted on its channel. It now takes
about 300 ms.

## Cause

Room is freed a little at a time, and went to whoever it was enough for.

## Fix

A send that waits claims room on its channel, and smaller ones give way once they have overtaken it by its own size. They have claims too, so a thread
of large sends cannot starve them in turn. Sends of one size still race, which spares them a wake-up for each message.

- A claim is known by channel and size, and lasts for a stated time. A line of callers would have lost Python's place
  after each slice of its wait, and needed a call to leave it on Ctrl-C.
- A claim counts only if the channel's draining would make room for it. Otherwise a message that other, stuck channels
  keep out would hold up small ones to a healthy peer.
- Sending allocates nothing, so there are 64 claims. A send that finds them all taken waits as before.

The first attempt still starved under gevent. A slice of no length has a deadline long past, and so had its claim.
`ABindingKeepsItsPlaceBetweenItsSlices` failed on that. The simulator has no threads, so it cannot see this family.

At first smaller sends gave way at once. A tester suspected that two workers which upload to each other, and answer each
message with a small blocking send, would then wait for ever. Giving way did deny such answers what is left of a channel
that stands still, hence the overtaking. The tester's program, at 256 KiB, leaves nothing over, and stops on 0.3.0 and in its
control too: there the circular wait is its own. The tests that had demanded giving way on a channel that stands still
were replaced by ones that demand that a large send gets through a stream.
