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

## How many desks

`snapshot_time` fetches 4,000 states of 4 KiB across 125 simulated machines, with links of about 6 ms and three slow tunnels. Messages had a p50 of 17 ms and a p99 of 130 ms in every run.
For these runs the number of desks was set by hand. A fleet has one for every 16 workers, up to 96.

| Desks | Requests in flight | Three snapshots, ms |
|---|---|---|
| 17 | 272 | 741, 669, 580 |
| 30, which is what a sixteenth of `worker_memory` holds | 480 | 446, 471, 453 |
| **97** | 1,552 | 278, 352, 276 |

What is left is mostly the round trip to the slowest machine. The wider window takes about 4 MB more of the agent's bound in a large fleet. It takes less of a worker's, since the client now
unmaps the areas as it reads them. For that they lie apart from the desks: Linux maps the pages around each one that is touched, so a look at every desk mapped every area.
On 125 real machines, 30 desks gave about 1.1 s in one rough run, where locked desks and batches had given 1.4 to 2.7 s.
