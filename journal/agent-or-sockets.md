# One agent a machine, and where a message's state lives

## The problem

4,000 workers with a socket for each pair is 16 million sockets. A socket from each worker to each
machine is still 2 million, and nothing on it batches. Before any code existed, a bare TCP mesh at one
machine's share of the load (500 connections, 16,000 messages a second each way) saturated one core,
and gave a round-trip p99 of 37 to 44 ms on two. So sockets per worker were never built.

An agent brings its own problem: it can die under live workers, and every message must still end in
one true outcome.

## Options for the state of a message

| Option | Why not, or why |
|---|---|
| The worker writes a ring, and the agent copies into its own heap | A dead agent turns all that was in flight into `unknown`, so a rolling restart fails messages |
| The ring is freed only when the receiver has the message | One stuck channel blocks the ring, and so every other channel |
| The agent copies into a shared pool of its own | Two stores (take from the ring, add to the pool) must be atomic across a crash |
| **The worker fills blocks of its own pool, and the agent only reads them** | Chosen. No copy, blocks are freed in any order, and a new agent finds everything by one scan |

These were weighed on paper; only the last was built.

## What follows from it

- **A session holds nothing that a promise needs.** Order, duplicates and outcomes are settled by marks
  in the two mailboxes. So there is one recovery for a restarted agent, a long cut, a bad record and
  an evicted reference row: start the session again, send what was not accepted, and ask about the rest.
- **A successor takes over the same mailbox.** A file for each incarnation would let a crash loop grow
  the agent's memory. The price is that it inherits its predecessor's row, which the promises allow.
- **Outcomes are given in order**, as runs in a ring of eight. Out of order they need lists without a
  bound. The price: a message that a stopping receiver refused gets its outcome only after the earlier ones.
- **Flow control is optimistic.** Credits for 500 machines times the largest message do not fit the
  bound. A full queue turns a message away, and says when there is room. In a backlog of ten million,
  1% of messages were sent twice with frames sent at once, and 7% with batching.
- **There is no socket between worker and agent.** Locks, FIFOs and mapped files survive either side, so
  there is no code to attach again.

## The baseline

The baseline, commit `fd60d2e`, is this design over a full mesh, with every frame sent at once.

| Where | Load | p50 | p99 | CPU a message | Refused, failed, violated |
|---|---|---|---|---|---|
| 16 cores of one machine | 128 workers on 16 agents, skewed, 60 s | 0.99 ms | 4.85 ms | 56 µs | 0 of 15.4 million |
| 8 two-core machines | 64 workers, 10 s | 3.7 ms | 32 ms | 34 µs | 0 of 1.3 million |
| 16 two-core machines | 128 workers, 10 s | 6.7 ms | 44 ms | 34 µs | 0 of 2.6 million |

On two cores it sends 7,500 frames a second, and the host takes a third of a core back as stolen time.
It cannot run more than 65 machines. The first try of the 60 s run, on a host that was busy with
other work, gave a p99 of 52 ms.

## Wrong guesses

- We took "a message was resent" to mean "its row was merged". Close reading found a resend that is
  overtaken after its message is known to be accepted, which would have lost knowledge for good.
- We expected copies to matter. At the reference load, wake-ups and cache misses on per-channel state
  are most of the cost, and `memmove` is under 3% of the agent.
