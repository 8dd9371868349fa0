# Keeping word of a failure, and never saying `delivered` falsely

The problem: 0.1.2 moved a channel's `reported` mark as `outcomes` returned. Small programs showed four losses: a crash just
after that call, a `close` by an incarnation that never asked, `hearsay send` or `receive` under the same name, and a first
successor after a reboot that died at its start. Two more showed a false `delivered`: `close` from another thread, and
Python's threads.

## Where the word waits

| Option | Why not |
|---|---|
| A second mark on each channel, for "acted on" | The ring of 8 runs must then hold what was taken as well as what was not, which needs 13. A crash loop would block the channel, and a command that borrows the name could not pass its predecessor's failures to reach its own |
| Keep the word for some time after it was taken | A pause in the handler, and then a kill, still loses it |
| **A log in the mailbox, written by the worker** | Chosen. The ring is freed as before, and the agent does not change. When its 512 places are full, the word becomes `earlier_outcomes_lost`, which is true of any message |

"Lived on" is the same thread's next `outcomes` or `close`, as a message is confirmed by the next `receive`. A later `send` or
`flush` does not count, since acting on a failure usually means sending again. So that an event loop does make that next call,
`fd(kOutcomes)` stays readable until it has.

What is taken after `close` has no later call, and the mailbox may be a successor's by then. So each place in the log names its
holder and is freed by compare-and-swap, when the closed handle is destroyed. Opening the successor in the same process
counts too. Otherwise `close`, `outcomes` and `open` in a row would send everything again twice.

The simulator's programs now crash with a failure in hand, close without asking, and borrow names. In four short chaos runs
(`frantic`, `unconfirmed`, `impatient`, `workers`), 29 failures were told again after a kill.

## Two handles on one mailbox

Deleting a worker's lock file let a second handle open while the first lived. Having the first look for its eviction before each
call would still leave it a call in progress, and a payload in use. The lock is now on the mailbox file itself, and the second
`open` fails with `name_in_use`.

## Closing under another thread's handler

Waiting for the handler without limit would deadlock a program whose handler waits for `close`. Not waiting would make every
orderly stop end in `unknown`. So `close` waits up to a second. If the handler is still at work, its payload's pages are
replaced by a private copy with `mremap`, which other threads cannot observe, and only then is the lock released. Keeping
the lock instead would have refused the successor that a supervisor opens at once.

C++ does not confirm by thread, as Python does. Its payloads end with the next receive anyway, and runtimes that move a task between
threads would leave a message unconfirmed on each.

## Vanished files

A queue's files were missed only when its reader came to them, and its senders then waited until the reader had finished the ring
in front, since outcomes come in order. That took 84 s in one run, and for a paused reader has no end. The agent now looks for
the files each second, and a second after a loss it withdraws the ring too. The reader takes each letter by a compare-and-swap on one
word, which the agent can move instead. The price is that up to a ring of intact messages fails as `not_delivered`. Reporting outcomes out
of order would spare them, but every mark in the protocol relies on that order.

Looking for holes with `SEEK_HOLE` was rejected, since a file system that compresses makes holes of zeroed payloads. A
write that would leave a hole in a lost file is refused instead.

## A clone's numbers inside a range

An inherited failure is a range of ids, and may span incarnations. A machine that renews its numbers can land above a clone that
runs across a cut, and a range then covered a message that the clone had delivered.

| Option | Why not, or why |
|---|---|
| Call such ranges `unknown` | True, but most ranges span incarnations, and `not_delivered` is what makes a resend safe |
| A run of outcomes for each incarnation | A crash loop would fill the ring of 8 runs, and block the channel |
| Forget the records at each new range of numbers | Loses outcomes in ordinary running |
| **List the jumps in the mailbox's numbers, and split ranges there** | Chosen. Between jumps the numbers are consecutive, so all are this mailbox's. It costs 0.5 KB and nothing for a message |

The list has 16 places. A failure that stays unread through more renewals than that is `unknown` in its older part, which is true of a
clone's message too. So that an idle channel's next range does not reach back that far, each incarnation moves the `reported` mark
of every channel with nothing open up to its own start. `inherited_ranges_test.cpp` stages both.

## Rises that no entry named

`news.entries` promises each rise once. Three paths raised the row with no letter to tell of it.

- A resent message that had already been queued was merged all the same, with the sender's newer row, "since the next run says only
  what changed". That reason no longer held: the run after a resent one carries the whole row. A repeat now teaches nothing. The
  simulator had excused repeats from its `taught` check, and had no rule that one entry follows on from the last. It has both now.
- An agent could die between a merge and its letter. Publishing the letter first would break promise 2, and a row of the stamps last named would
  cost every mailbox 16 bytes an id. So a letter with entries is written to its place before the merge, unpublished. A new agent adds what
  it finds there to the next letter, whose verdict is `cannot_tell`. If that agent dies in the same instant too, the letter says `entries_cut`.
- A message that is dropped takes its entries with it. Carrying them over would make the next message's entries differ from its count, and
  a sweep frees spilled letters that the worker never sees. So the next message says `entries_cut`.

## A disk that hangs

The age of a queue was that of the first letter in the ring, so a reader that had emptied the ring in front of a hung disk showed "0.0 ms", and
no backlog. The mailbox now has a time before which no spilled letter arrived: that of the last one seen to leave the spill. It can make an age too long for
as long as one read takes, and only just after the reader took a letter that old. Reading on a second thread would have let the reader pass a
frozen file system, but not a disk that really hangs, so we left the one thread.
