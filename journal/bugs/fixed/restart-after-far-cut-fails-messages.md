# Over a long link, a short cut and then a restart of the sender's agent fail messages

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the newest changes to messages
- Promises: M10, M12
- Test: `LongWay.FailsNoMessageInAShortCutThatEndsWithARestartOfItsSendersAgent` in tests/sim/long_ways_test.cpp
- Cost: none

## How it showed

With a round trip of 1 s, a cut of 4.5 s and a restart at the heal, ten messages ended `unknown`. No release had this.

## Cause

[A timeout that is carried over](../../rules/a-restart-puts-off-no-timeout.md) left out the round trips of a dial.

## Fix

The view has each machine's transit from the last agent. Those trips now count, and a new agent always has time for a dial of its own.

Writing the test showed two more holes. That time was capped at `delivery_timeout`, which four long round trips exceed. And a machine that is heard just before its route is known counted as one that does not answer, for which no round trips were allowed. Both now get the whole time to dial. The test fails without the first. The second showed in one seed of 16 of a staging with three machines, and has no test.

## A staging that went wrong

A first test added 0.5 s each way as `extra_delay`, and its message neither arrived nor failed in 60 s. The simulator leaves that delay out of a dial. So each new link took a round trip for a few milliseconds, exchanged greetings, and was closed as silent before its first frame: about three a second. Each gave a route for a moment, and no message times out while one leads to its receiver.

A real dial includes the handshake of TLS, and so measures the way. With the delay on the path itself, as in the test, the message is `delivered`. What stays true is that links which open and die for ever put off the timeout for as long. Promise 7 counts a link while any bytes pass each way.
