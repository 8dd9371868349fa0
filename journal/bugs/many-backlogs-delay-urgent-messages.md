# Streams from many machines over one narrow link delay urgent messages by up to 1.5 s

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/many-backlogs-delay-urgent-messages.sh, expected to fail, which CI does not run
- Cost: none

## How it shows

Plain use. Promise 6: "a backlog of ordinary messages holds up no urgent message or request". It is what is left of
backlog-delays-urgent-messages when several machines stream to one.

Steps: m0's way in is limited to 20 Mbit/s, with a queue of 50 ms. Eight machines stream ordinary messages of 100 KB to it. One of
them also sends 20 urgent messages of 100 bytes a second, and as many writes on a plain TCP connection. The urgent ones take
several times as long as those, and up to 1.5 s.

## Cause

Cause (read only): the express lane passes the agent's queues, but shares the link's one TCP connection. LinkWindow lets each link
keep `kLeastSlack` (32 KiB) unsent in the kernel, which is 100 ms of a link's share here, and a frame may overrun that. The eight
links also overflow the queue, and an express segment then waits for every resent packet ahead of it.

CONTROL=1 leaves the streams out.
