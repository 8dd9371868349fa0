# Growing a running machine

## The problem

An agent chose the roomiest send buffers and matrix that fitted its bounds when it made its shared memory, and kept
them until the next boot. `fleet check` assumed the smallest. So it passed files that running agents refused, and
then could not restart with: 8 to 12 workers on one of 500 machines, 8 to 18 on one of 3, and 4,000 to 5,000 in all.
A machine also ran out of permits once 1,024 workers had been on it, and each restart of its agent made a mailbox again
for every worker that had left.

## Options

| Option | Finding |
|---|---|
| Have the check model the running geometry | It depends on the file that each machine booted with, which the check cannot know. And the growth would still be refused |
| Sizes that depend on the settings alone | With the largest buffers about half as many workers fit a machine, so files of 0.1 would not open. With the smallest, one stuck channel blocks the largest message |
| Smaller buffers for the newcomers only | The old ones have already taken the memory |
| Count send buffers against the workers alone | That changes what the bound means, and does not help when the worker's bound is the one reached |
| **A fixed layout, of which a varying part is allocated** | Chosen. Whether a fleet fits is then a function of its file |

The matrix is the agent's own, and is emptied on growth anyway. A send buffer belongs to a worker that may be paused, so
the agent cannot wait for an answer. The worker therefore publishes how far it has gone before it goes there, and a quiet
or paused worker owes nothing. Only blocks that hold messages are owed, and the plan counts them: it lowers the limit
further to pay for them, and only if that is not enough does a new worker wait.

The same plan now follows a peer whose file is newer, so a machine accepts rows of as many ids as could ever fit it. Before,
it kept half of its spare memory for that, and refused rows beyond.

## Names

A worker parsed the fleet file again whenever its agent had. With 32,700 ids that took it past its 64 MiB bound. The agent now leaves a plain
listing in the run folder. That also cured a fault that nobody had reported: a worker whose copy of the file changed later than its agent's, as
in another container, kept the old names for good.

Opening still parses the file, as the agent does at each change, and toml++ keeps about 850 bytes for each worker. We first thought
that parsing in pieces needed half a TOML parser. But the scan that refuses deep keys already knew where statements end, and workers written
one a line or one a table are documents by themselves. Any other layout is parsed whole, as before.

| Peak memory for reading the file, beyond the program's 7.4 MiB | Whole | In batches of 8 KiB |
|---|---|---|
| 4,000 workers on 500 machines | 3.8 MiB | 1.5 MiB |
| 32,700 | 26.7 MiB | 7.1 MiB |

Of 2,500 files with random mistakes and layouts, this reader and that of 0.1.2 accepted the same 430, with the same workers.

## Files of 0.1 at the edge of their bounds

Keepers, health reports and a third incarnation took the view from 730 to over 1,500 bytes an id. A file of 32,700 ids that 0.1.2 ran in 64 MiB
then needed 81 in each worker, and was refused. But a worker only reads the view, so it need not keep it all resident. Where it does not fit, the
worker now counts the 64 KiB windows that it touches, and unmaps them all on reaching a limit. Shrinking the tables instead would have taken
answers away from every fleet, and dropping pages after each call would not bound a call that asks about all workers.

The agent's side was mended by counting 19 MiB for the process instead of 24, and a slightly smaller least send buffer.

## Compact mailboxes

That left machines with 100 to 1,000 workers, which needed up to 10% more `agent_memory` with 64 KiB messages, and 27% more with 1 KiB. Each
mailbox had gained a ring of at least a 4,096th of `agent_memory`, room for named news, and 74 KB of logs of failures and gaps.

| Option | Finding |
|---|---|
| Give back those parts on growth, as with send blocks | A ring's positions are taken modulo its size, and a paused worker may hold any of them |
| The small sizes for everyone | Small messages lose [their rate](granted-room.md), and senders are told `unknown` sooner, also where memory is ample |
| **Compact mailboxes, only where full ones do not fit** | Chosen. Every file that fitted before gets the same plan as before |

The price is that growth now depends on the file before as well. `fleet check --after` keeps a machine that has full mailboxes to files in which
full ones fit, and refuses a lower `agent_memory` that would mean smaller rings. By induction, no earlier file can have made anything larger than the
present one would. The second rule also closes a hole: the plan had counted the smaller ring while the larger was in use.

We compared with the least bounds that 0.1.2 named for 510 fleets, of 60 to 1,024 workers a machine and 1 KiB to 4 MiB a message. Dropping the
three additions left 14 short by 1 or 2 MiB, where a slightly larger letter or block tipped a size into another page. A compact
mailbox therefore also has no slack in its inbox and overflow, and then all 510 fit.

## What we got wrong

Retiring workers raised the number of ids that could fit, and so the room that every table sets aside, while the retired workers'
mailboxes were still there. The simulator counted 302 MB against a bound of 268. That room now never rises in a running agent,
except as far as its own file needs.

A worker whose buffer was full passed its bound when the ids grew by over an eighth: 35 MiB of 32 in a test that goes from 6 ids to 9,000. We had
thought that it must wait for its messages to go. But only the agent reads them, and its plan already counted them. So the worker now unmaps those pages, and
the agent lowers the limit before it adds the columns. The same test takes 20 MiB.
