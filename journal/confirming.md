# Settling every message explicitly

This is the library's side, for C++ and C. [Python's](python-settling.md) has its own entry.

## The problem

Up to 0.4.0 the default mode took the next `receive`, or an orderly `close`, as word that a message's work was done. The next call of `outcomes` likewise meant that a failure had been acted on.
To tell an orderly close, the library walked the stack, read unwind tables and a private field of glibc, and kept track of which thread had been given what.

Each round of testing found another ending that it misjudged: [a cancelled thread](bugs/fixed/cancelled-thread-close-confirms.md), [an `exit` on another thread](bugs/fixed/exit-in-thread-close-confirms.md),
[code without unwind tables](bugs/fixed/close-without-unwind-tables-confirms.md), [a second C++ runtime](bugs/fixed/private-runtime-library-confirms.md). One case could not be mended at all, since a loop that catches an error and carries on
makes the same calls as one that succeeds.

What was missing was a way to say that work had failed. Outcomes come in order, so a message that was left unconfirmed held back all later ones. The mode therefore had to count a caught error as success.

## The options

Only the last was built. The others were argued.

| Option | Why not |
|---|---|
| Infer better | No inference can see a swallowed error |
| Confirm blindly at the next receive | It is simple, and gives a false `delivered` for every failed or handed-on job |
| Keep `automatic` beside an explicit default | Its code and its pages stay, and each new client must copy them |
| Be explicit, and let a forgotten `confirm` pass | An old program seems to work, while its senders wait for ever |
| **Be explicit, and fail the second receive** | It breaks every program that used the default, but on its developer's desk, with the cure in the error |

## Smaller choices

| Question | Choice | Why |
|---|---|---|
| Where a rejection is kept until its turn | It is logged at once, and then counts as a confirmation | The table of unsettled messages needs no second bit. The log comes first, so a crash in between cannot give `delivered` |
| Which modes keep that table | All three | `manual` had only the channel's mark. That cannot tell whether all is settled after the third message is rejected and the second confirmed |
| `reject()` with no id | A run of unsettled messages at a time | One range for each sender would also fail what was confirmed out of turn |
| A `manual` confirm of a rejected message | It still covers the earlier ones | A batch that confirms its last id must not hang because that one failed |
| A full log of rejections | `reject` waits for the agent, for a second in all | Otherwise a burst makes confirmed messages `unknown`. A queue in the client would move only at the program's next call |
| For whom `close` waits | For any unsettled message, up to a second | To spare its own thread's message, it would have to name threads, which goroutines defeat. A forgotten `confirm` costs a second before its error |
| `close` with two errors | `unsettled` wins, and quotes the other | It is a mistake in the program, and `undelivered` is often ignored |
| When a payload ends | At the next receive, or with the handle | It used to end at its own thread's `close`. Now every `close` sets the last payload's pages apart |
| How `dismiss` finds a failure | By its exact range | A wider range could cover one that the program had not yet seen |
| Failures past the log's 512 places | One sum of hashes stands for the undismissed | A list would grow without bound in a program that never dismisses. A repeat spoils the sum, which only leaves a needless `earlier_outcomes_lost` |
| `hearsay send` | It dismisses its own failures, and none that it inherits | The design had tools dismiss nothing. The name's owner would then be told of messages that it never sent |

One limit remains. Past 4,096 stretches of unsettled messages the table merges them into sums, and a sum cannot ignore a second settlement. The stretch then stays unsettled until `reject()`, so the error is never towards `delivered`.
A binding that settles twice by design, as with a deferred reject, should remember in its own message that it has settled.

## Cost

These are nanoseconds of the receiving thread's CPU for each 128-byte message, taken from a queue of 2,000 with the agent in the same process. A run's figure is the median of 200 such queues.
Each cell has the median and the range of five runs, with the two versions in turn. Both were built with `-O2` and no profile, and ran on a 32-core AMD EPYC virtual machine with a load average near 40.

| Loop | 0.4.0 | 0.5.0 |
|---|---|---|
| C++, `receive` alone | 69 (66–76) | |
| C++, `receive` and `confirm`, in the default mode | 101 (96–103) | 110 (90–118) |
| C, `receive` alone | 74 (59–80) | |
| C, `receive` and `confirm`, in the default mode | 106 (94–121) | 127 (124–134) |
| C++, `individual` | 111 (102–117) | 114 (102–118) |
| C++, `manual`, confirming every hundredth | 67 (62–68) | 80 (78–83) |

So a program that used the default pays 40 to 55 ns more for each message, which is a ten-thousandth of a core at 2,000 a second. Most of that was already the price of a second call in 0.4.0, with its lock and its fence. Nothing was tuned.

## Checks

The chaos recorder rejects single messages and all at once, confirms what it has rejected and rejects what it has confirmed. It leaves a few failures undismissed, and sometimes closes without confirming.
Run against the library while that still inferred, the new rule `failure_is_told_again` failed in four of seven cases. Each new rule also fails on a doctored record.

## Wrong guesses

- Rejections seemed harmless to every scenario. But a mailbox takes one more page at its first, which the test for leaks under a thousand kills counted. That test keeps its load without them.
- The README's program got `confirm(id).value()`. Debian's `tl::expected` has no `value()` for a result without one, so it did not compile.
