# A mailbox's memory

The problem: a mailbox of 0.1.2 had 717 bytes for every worker id, used or not, and ids are never reused. The send buffer
followed `max_message_bytes` alone, so half of a 7 MiB burst was refused whatever the bound.

## Contacts by place

An id now costs 123 bytes of a mailbox. The 512 bytes of a contact are given a place at the first message with that worker.

Each of a contact's values must be whole wherever its writer dies, and a `Latch` gets that by keeping the value twice. A
`Register` keeps it once: its writer first puts the new value in one `Redo` record for the whole mailbox, where a reader that
meets a write under way finds it. What the agent writes for a sent message is now one cache line, where it was three or four. The
machine had no counters for cache misses, so that figure comes from the layout and was not measured.

The places of retired workers are taken back only when places run short. Doing it at once would keep the mailbox smaller, but a
retired worker's last messages can still be on their way, and would be refused. The simulator does it at once in some seeds,
or small fleets would never exercise it.

The least bounds, in MiB:

| Fleet | `worker_memory` | Goal | `agent_memory` | Goal |
|---|---|---|---|---|
| 2 workers | 11 | | 47 | |
| 4,000 workers, 8 on a machine | 15 | 16 | 153 | 128 |
| 8,000 | 18 | | 234 | |
| 4,000 live and 28,000 retired | 22 | 32 | 403 | 256 |

The agent misses both goals. The mailboxes are no longer the reason for the last: the view has 1,632 bytes for every id, and
the references are sized by ids too. A worker fits because it maps only a part of the view at a time.

## Spare memory for the send buffer

With the default bounds, each of two workers has a buffer of 18 MiB, of which 5.3 are reserved. The worker allocates the rest in a burst,
and gives it back when it has been idle.

The guess was that a larger buffer could only help. It slowed a stream whose sender never rests: that sender fills any buffer, so
each message waited longer and had left the cache when the agent came to it. So a blocking `send` of a small payload first waits
up to 1.5 ms for the reserved part, and only `try_send` takes spare memory at once.

## One payload for many

The copies that `send_to_all` makes share all but their first block, which holds the envelope. So each is an ordinary message with
its own number and outcome, and the shared blocks are freed with the last of them.

## A full tmpfs

Even reading a hole of a mapped tmpfs file allocates a page, and raises SIGBUS if there is none. Both sides released send blocks, and each kept its own
record of what was allocated. The records parted when the agent lowered a limit and raised it again unseen, and when it released what a dead worker had used.

| Option | Finding |
|---|---|
| Catch SIGBUS | The client may install no handler |
| The agent releases nothing that a worker has allocated | A paused worker would keep its spare memory, and could keep a new one from starting |
| **Trust no record: allocate whenever the extent rises** | Chosen. It costs three calls for each 16 KiB that a buffer first reaches, beside its four page faults |

The simulator had let holes be read. They now fault there too.

The view's arena had the same fault, for a reader that was stopped between loading its limit and reading below it, while the fleet grew or a bound fell.

| Option | Finding |
|---|---|
| Never release the arena | Not built. The run folder could pass `agent_memory` by up to 16 MiB for good |
| Release it after a while | Not built. A pause has no limit |
| Say in the mailbox what is being read | Not built. Observers have none |
| **A read lock that names the layout which the handle has seen** | Chosen. It needs no right to write, and ends with its process. A question costs one more load. A handle that makes no calls keeps the old part allocated, but only it still maps that |

## Messages that are never confirmed

`Confirm::individual` kept an entry for each gap, so leaving every other one of 2 million messages unconfirmed took a worker to 83 MiB. A bit for each message
brings that to 7 MiB, but is no bound. Refusing to receive at a limit would stop for good a program whose handlers raise now and then. So past the limit, entries are merged into a sum of their
messages' hashes. A plain count would not do: confirming one message twice would then pass for confirming another.

## Address space

Each file was mapped with 256 MiB to grow in, so an agent of eight workers took 3 GiB of addresses, and failed without a hint where a batch system limits those. Each now
takes what its geometry needs for the largest fleet: about 50 MiB for a mailbox and 70 for the view. Moving a mapping as it grows would take less, but received payloads point into it.
