# Over a round trip of more than a second, a message was never delivered and never failed

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to the answers
- Promises: O7, M2
- Test: `OfSeconds/LongWay.*` in tests/sim/long_ways_test.cpp, at 1.1, 1.4 and 2 s
- Cost: A dial that was answered may last up to twice as long. The manual now says that a link needs a round trip under 2.5 s to open

## How it showed

At 1.1 s with no loss, a message had no outcome after 30 s. The link was up, and the channel stuck as `receiver_unreachable`. At 1.4 s, workers did not open either.

## Cause

Three limits each took a round trip to be short, and the test failed at each in turn.

1. A machine was reachable by when its last bulletin was written, which looks older by the round trip. The timeout did not run, since a route existed.
2. A dial had 2.5 s for the handshakes of TCP and TLS, which take a round trip each.
3. A link's window took all of a round trip beyond one second for a queue. At 1.4 s, a message of 1 MB had not crossed after 42 s.

## Fix

The first went with [detour-lists-workers](detour-lists-workers.md), which takes the length of the way off a bulletin's age. A dial's time now starts afresh once the other system has answered, so a cut or a paused agent is given up as soon as before. The window allows for any round trip at which a link can open.

Beyond 2.5 s there is no link, so messages time out as in a cut. The simulator's random runs still start with short ways: only these tests have long ones from the first dial on.
