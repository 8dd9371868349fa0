# How workers and the agent wake each other

A message wakes the sender's agent, the receiver's agent and the receiver. Either side may die or
restart at any time, and a worker may be waiting in the library or in its own epoll loop.

All figures are from a shared virtual machine with 32 AMD EPYC cores, on which waking an idle core
is expensive. Other jobs were running, so compare within a table.

## The means

`bench/system/wake_model.cpp`: one thread posts 2,000 messages a second at Poisson times, and makes
a system call only if the other has said that it sleeps. The median of three runs, in microseconds,
at a load average of 10 to 19.

| Means | Waker's CPU | Sleeper's CPU | Wait, p50 | Ping-pong round trip, p50 |
|---|---|---|---|---|
| Futex | 16.4 | 19.8 | 46.6 | 74.9 |
| FIFO and epoll | 19.2 | 28.1 | 55.1 | 70.5 |
| eventfd and epoll | 18.3 | 23.0 | 49.3 | 83.4 |
| Spin for 50 µs, then futex | 17.5 | 69.4 | 45.9 | 0.6 |
| Spin | 1.3 | 597.0 | 0.3 | 0.6 |

- **A worker that waits in the library sleeps on a futex** in its mailbox. It is the cheapest.
- **The agent, and a worker in its own loop, get a FIFO.** They need a descriptor. An eventfd saves
  about 6 µs of 47, but has no name, so it would have to be passed over a Unix socket, and again
  after each restart of the agent. A FIFO that both sides open for reading and writing needs no
  attaching at all.
- The wake-up itself is most of the cost, whatever the means. The real saving is in waking less
  often, which is why each side says in shared memory what it wants to be woken for.

## Spinning

A fixed spin of 50 µs more than triples the sleeper's CPU at 2,000 messages a second, and gains
nothing there. Spinning after short waits was not built: an agent under ordinary load has short
waits all the time, and would burn a core.

What spinning helps is two workers that answer each other at once. So a worker counts replies from
the peer that it last sent to. Sixteen in a row earn a trial, which goes on while exchanges take
under 200 µs; each failed trial doubles the run needed, up to 8,192. A spinning worker says so in
its mailbox, and only then does its agent poll instead of sleeping. Both yield the core each time.

`bench/system/api_speed.cpp`, two agents with TLS, the median of three alternating runs at a load
average of about 70. CPU covers both workers and both agents.

| | Never spinning | As built |
|---|---|---|
| Ping-pong: round trip, p50 | 110 µs | 44 µs |
| Ping-pong: round trip, p99 | 442 µs | 131 µs |
| Ping-pong: CPU a trip | 125 µs | 81 µs |
| Ping-pong, all on two cores (one run): p50 | 82 µs | 63 µs |
| 2,000 messages a second one way: CPU a message | 134 µs | 133 µs |
| 2,000 round trips a second: CPU a trip | 183 µs (144 to 235) | 208 µs (140 to 229) |

The last row is too noisy to show a small cost. `conversation_test.cpp` bounds it instead: at that
rate a worker spins in under 0.2% of its exchanges.

## The sender's cache misses

In a stream the profile put most of the time of `Worker::send` on
one load, which waited for earlier stores to send blocks that the agent's core had last read. Asking for
later blocks with `prefetchw` took the sender from 274 to 163 ns a message (medians of four runs).
The same in the receiver gained nothing, and was left out. `knows` takes 56 to 66 ns, with the lock
and the clock.

## Keeping `fd()` level-triggered

The agent takes a worker's reasons first and rings afterwards, so a ring can arrive after the worker
has emptied the FIFO, with no trace in shared memory. Emptying it on every fruitless call would cost
a system call at the end of each batch. Trusting shared memory would leave a loop spinning on the
stray byte. So a fruitless call empties it, unless that was done in the last 50 µs.

## `knows` and `fd`

To save a read of the clock, `knows` skipped what every call owes, and so left `fd` readable for up to a kernel tick. A test
failed under a sanitizer. We first blamed stray rings from the agent, and counted them exactly: the test still failed 87 times
in 300 on crowded cores. Taking the short way only while `fd` is unused gave none in 300, so the counting was dropped.
