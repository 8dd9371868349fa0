# After a second of a full channel, each refused send frees and allocates 9 MB

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was the clients
- Promises: I1, O3
- Test: `StuckChannels.KeepSpareMemoryWhileTheirSenderKeepsTrying` in tests/sim/send_buffer_test.cpp
- Cost: a sender keeps its spare memory, within its bound, until a second after its last refusal

## How it showed

A worker forwarded a healthy sender's messages with `try_send`, to a receiver that was not running. It read 230 of 4,000, at 7.8 ms of CPU each. In Go, 2,000 waiting calls of `SendToAll` outlasted their deadline by over 12 s.

## Cause

`SendBuffer::tend` took a second with no accepted send for the end of a burst, and gave the spare memory back. The same call then lacked room, took it all again, and was still refused. So did the next.

## Fix

A send that lacks room counts as use of the buffer. The simulator missed it because allocating costs nothing there.
