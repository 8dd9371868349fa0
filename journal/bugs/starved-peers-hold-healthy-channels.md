# Large messages to starved machines hold up a channel between healthy ones

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/starved-peers-hold-healthy-channels.sh, expected to fail, which CI does not run
- Cost: none

## How it shows

Promises 6 and 7 (I1, I4, I5: a fault holds up only its own channels). While several machines are short of CPU, a channel between two
healthy ones is held for over a second (9 s in a fleet of 36), from a large message on. No relay is to blame: the wait is for the sender's memory.

Steps: 24 real machines, of which ten are stopped for 10 to 300 ms at a time. One message in 200 has 900 KB. No message between healthy
machines may wait for over a second. CONTROL=1 has the same load and no stalls. With 200 KB, at four times the rate, none waited over 0.1 s.
It needs four cores and 6 GB.

## Cause

Cause (traced): sessions/slow_share.cpp and stream_memory.cpp. The pool for large records holds three of these. (1) A record to a starved
machine counts as quick until it has taken 0.2 to 0.6 s, and so takes the room that is kept for the quick. A healthy machine's record waits
behind each in turn. (2) `SlowShare::is_slow` calls a machine slow if its last record took over 0.2 to 0.5 s, and that includes a healthy
one whose record was late once. `first_waiter` then queues it behind the starved machines, whose records take seconds each.
