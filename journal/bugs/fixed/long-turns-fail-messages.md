# An agent that cannot keep up takes ever longer turns, until its peers fail their messages

- Rank: 2
- State: fixed
- Found by: the simulator, in a search for the cause of [failures on real machines](../overload-at-scale.md)
- Promises: I4
- Test: `Overload.OneAgentThatFallsEverFurtherBehindFailsNothing` in tests/sim/overload_test.cpp
- Cost: an agent that stalls and is then paused, on a machine with no CPU to spare, [catches up later](turn-limit-slows-far-machine-after-pause.md)

## Cause

A turn took all the work that came during the last, and an agent sends nothing during one. So the turns of one that could not keep up grew until buffers and windows were full. Once it had been silent for `delivery_timeout`, its peers failed their messages as for a paused machine.

## Fix

After a turn of over 0.6 s with 32 messages or more, which followed one of over 50 ms, `TurnLimit` allows each turn what would have fitted in 0.2 s. It limits the messages that leave, and the bytes that each machine may bring. The second is told through allowances and grants. A sender may have yet to hear of it, so what exceeds it is also left unacknowledged. A limit that is in use is eased as turns get short, and one that is not is dropped after 3 s.

These are the messages that failed in single simulated runs of 30 s, on 26 machines with 100 messages a second from each of 104 workers. The second column is from an earlier staging, which without it failed 7,151, 23,663 and 4,372.

| Slow agents | No limit | Departures alone | Both, by allowances, after two long turns | As built |
|---|---|---|---|---|
| One, with a tenth of a core and messages 100 times as dear | 9,570 | 0 | 8,791 | 0 |
| Three such, stalled half of the time, amid restarts | 26,797 | 5,181 | 8,837 | 0 |
| One, with 0.2% of a core | 8,075 | 4,623 | 4,783 | 0 |

Waiting for a second long turn was meant to spare paused agents, but the second was already 8 s. That version also eased its limit while routes were down and nothing came, and was then swamped again.

An agent that is swamped all at once [still fails messages](../overload-at-scale.md).
