# Sharing the desks

A client used to lock a desk, post a batch of up to 64 subjects, and post the next when it had read every reply. That had two faults.

- **One worker could take every desk.** Each half-read snapshot kept at least one, so a few of them made another worker's `fetch` time out, against promise 6.
- **A batch took as long as its slowest reply.** At 4 KiB a desk holds 16 states, so each round cost about the 95th percentile of a round trip. A snapshot
  of 4,000 busy workers took 1.4 to 2.7 s. The agent also needed every state's size in advance, which it had only while all copies were announced to all machines.

## Who gets a desk

| Option | Why not, or why |
|---|---|
| A desk set aside for each worker | Observers have no id, so a stopped dashboard still blocks the coordinator. It costs 70 KB for each worker that never fetches |
| Unlock between calls | A process that is stopped inside a call still holds its desks |
| A file for each stream | The agent's memory would follow its clients' behaviour |
| **Leases that run out** | Covers slow, stopped and dead clients alike, and needs no system call. The number of desks no longer follows the number of workers |

A lease that simply ran out would let fetches that take longer than it rob each other for ever. So a client that is polling keeps a desk until that has given it one
state. A client that is stopped may wake at any instruction after it has been robbed. So a request is one word that names its lease, the agent ignores those of an earlier
lease, and the reader checks the lease after its copy.

## Requests in flight

Each request now has its own part of the desk's area, and the next is posted as soon as a reply has been read. The client guesses the room, and asks again for a state
that did not fit. The guess is the size that would have cost least so far, counting second requests. The largest size seen would be simpler, but one state of 64 KiB among
thousands of 4 KiB would then cut the window sixteenfold.

Asking for more than there is room for would widen the window further. But replies that find the client off its core would be dropped and sent again, just when the
machine is short of CPU.
