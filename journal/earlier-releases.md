# What earlier releases changed

[The changelog](../CHANGELOG.md) has the steps to upgrade from each.

## Commit 3cb2bf44

The changelog has what it added. These are the worst bugs of 0.4.0 that it fixed. [The journal](bugs/README.md) has every one.

- Failed work could be reported as `delivered`.
- Two files could each move one worker, and bury its saved state. A file that the agents had refused could give one worker another's messages and state.
- Saved state was missed if another fleet had used its folder, and machines that were away made other workers' fetches unsure.
- A machine with dozens of busy workers collapsed when short of CPU, and its peers took it for paused. [Overload can still fail messages](bugs/overload-at-scale.md).
- An agent that fell seconds behind got every message twice, the second time with a whole row, and so might never catch up.
- One unsettled message could stop its channel, and a full run folder all of a sender's. A drain hung if its agent had stopped.
- Messages that were confirmed behind one in hand ended `unknown` at a crash. Restarts of an agent put off `delivery_timeout`.
- A worker that cut its mailbox short killed its agent.
- A worker could move only 1,023 times.
- A running machine could not grow to 27 workers at the default bounds. It now grows to 30. One that starts with 27 to 30 has urgent messages and requests, and smaller send buffers.
- An agent could pass the least `agent_memory`.
- Delayed frames brought a dead worker back in `freshest` or a watch. `history` misdated crashes and missed restarts.
- `--safe-to-stop` said yes where too few machines would be left for a sure fetch.
- Python gave wrong outcomes on CPython 3.14, and could crash under gevent or on a free-threaded build, which is now refused.
- Links failed in silence with IPv6-only names or a strict `openssl.cnf`, and Hearsay did not build with OpenSSL 4.

These were in the preview, commit 0127566e.

- **Saved state** could be deleted or denied after a restart with an old record, read errors, a recovery, or a slip in the upgrade from 0.4. A move or restart could drop the last version, a machine that returned after a recovery could bury later ones, and `state_retention` fresh ones. A machine from before a fleet was founded again could bury that fleet's saves, and a long cut in a fleet of two removed running workers. Copies whose worker the fleet lacks are now kept. `health` counts them, and `hearsay discard-unclaimed` frees them.
- **Security.** A member of one machine's `worker_group` could evict any worker, delete its state, and finalize.
- **The record** could be founded twice, give way to an old disk, or stop for good after full disks, a failed join, a reboot beside a dead witness, or a power loss while a pair grew. A power loss could undo a join or a retirement for a while.
- **Backups** could lack a worker that had joined, and `restore` could skip one or bury its newer state. `--safe-to-stop` said yes too soon after a retirement.
- **Edits and joins** were undone by restarts, older files and later edits. `leave` dropped messages and first versions, a joined machine could not start at a new address, and a DaemonSet's worker kept its node in the fleet. An old file could retire a namesake, a refused one was carried out later, an edit ended the joins of a fleet that had shrunk to two, the last machine of three could take no replacement, and one on a narrow link never linked again after a change.
- **Answers.** A reliable `freshest` could lack its best holder, and `silent` list a worker that was heard, after a pause, boot or move. A worker or machine with a reused id inherited its last owner's times, incidents and blame. A worker that had just joined could be called unknown, a watch could skip a start, and `waited` could be seconds off. An optional worker that crashed unseen was excused, and `freshest_exact` outlasted `close`.
- **Messages.** A worker in a reused column could get a false `delivered`. Urgent messages and requests stopped at about 380 peers, and requests and drains could hang. Sends to a full channel slowed all of a worker's others.
- **Go and Python.** A pause put off an expiry, and a signal could hide a failure or drop a reply. Large requests starved, and many goroutines took a thread each.
- **Groups.** `owners` gave a draining worker its keys back for a moment after an agent restarted.
- **The example pipeline** lost samples or counted them twice as it scaled in, could end with the only copy of a table in a deploy, and miscounted lost batches.

## 0.4.0

Only fixes. [The journal](bugs/README.md) has each, and [Known issues](../docs/known-issues.md) has what is left.

**These could lose saved state in 0.3.0, or make `fetch` give `empty` or an old version as sure.** A worker that resumed from such an answer has buried what it had saved.

- Moving a worker while its machine was down or cut off, or growing or shrinking a fleet while machines had different fleet files.
- Read errors on all of a version's disks, even for seconds. Replacing disks or stopping machines while a keeper was away or had a full disk.
- Changing machines or witnesses, moving a worker or replacing a second machine while one had a clone behind a cut. The return of a replaced machine after the others had lost power. A failed sync on a file system with no journal.
- Restarting the agent of a machine that had been replaced, or one that could not open its `copies` file. Replacing a disk without a reboot while other machines were away.
- Starting another fleet with the same `state_dir` and machine names. The first fleet's files are now moved aside, and come back with it.
- A fetch just after a cut healed, behind which the keepers had first started, or one whose agent was paused while copies moved.
- Changing `run_dir` back to an earlier value, or retiring a machine during the upgrade from 0.2.
- `init` or a `fleet` edit in a folder above `state_dir`, which made that path relative.
- `restore` of a backup that was cut short, damaged or incomplete, or run a second time, or with an older fleet file. `snapshot` while another machine had more workers. `publish ++`, which published nothing.

**These could lose a message in silence in 0.3.0.**

- It was called `delivered` though its handler had raised, was cancelled or still ran: in Python's pools, tasks, greenlets, `finally` blocks and signal handlers, after a Ctrl-C that was caught, in a C++ thread that had ended or was ending, and when `hearsay receive` could not write it.
- So was one whose error a loop written in C had caught, whose interruption was followed by a drain, or that came through `wait_for(helper())` on Python 3.11. An `exit` erased word of failures that were read after `close`.
- Word of its failure was erased: by another thread's or task's `close` or `outcomes`, by Ctrl-C, when memory ran out, or under a forking supervisor. Of overlapping flushes, one could succeed past it, and so could one that waited while its `AsyncWorker` was opened again.
- It never got an outcome, after workers were replaced or their machine died.

Also fixed:

- Busy publishers, a full disk or a full index stopped saving, catching up or rolling restarts. The scrub read the page cache, not the disk.
- A moved worker's old machine could start it with a lower incarnation, and its old messages could follow its new ones.
- A message that never expires could be dropped, and so could a spilled queue when descriptors ran out or one read failed. A stall in one direction expired messages that went the other.
- Confirmed or expired messages ended `unknown` when their sender was busy, or the receiver's agent was restarted or killed. A full disk purged live messages.
- After its sender's reboot or move, or behind an `unknown` one, a message could get no outcome. `close` turned unread outcomes `unknown`. A message that expired before it was queued taught nothing. A paused reader kept other machines' new workers from opening.
- A burst of expiring messages could pass `spill_quota`, and keep a channel from the receiver's successor for minutes. Its sender now waits, or gets `outcomes_unread`. A large message from a slow link never got into a full queue.
- Dead or slow machines held up other channels, and so could a stalled relay, or dropped messages on a full disk. A dead machine held up its moved workers' channels for the whole `delivery_timeout`, even once it was written off. A late fleet file or a full run folder cut a machine off. A reader on one core could stay behind for ever.
- Large messages to many machines, and callers without a key, took an agent past `agent_memory`. Idle connections kept its links down.
- A reliable `freshest` could name a stale holder, reader or keeper, or be empty while a holder ran, or overlook a worker that was being added. It could also stay unreliable for good.
- A hypervisor's pause went uncounted if the other machines rebooted during it. In return, [a wall clock that is ahead](../docs/promises.md#not-promised) can now pass for one. Over a long round trip, a reliable `silent` listed running workers, a watch told of them, and a reliable `freshest` left them out.
- `silent`, watches and the history missed or misdated ends, stalls and cuts. A running worker could be called `crashed`, or be listed on a machine that had just taken its messages. `restarts` counted across a reboot.
- A worker's `restarts` and crash loop start afresh with every move, also with a move back, and with a reboot. `why`, `health` and `members` named a moved worker's old machine until the fleet file came.
- Fleet files at the least bounds of 0.2 start again. Machines hold the promised number of rows at 4,000 and 8,000 workers. A disk that hangs under published state raises an alert.
- The dashboard gave an all-clear in a stale view or beside a stuck channel, and a list's threshold changed the whole page.
- `--safe-to-stop` said yes just after another machine had stopped. A scrape of a large fleet's metrics took memory outside the agent's bound. `hearsay send` and `publish` failed the messages that waited for their worker.
- `fleet check --after` passed files that agents refused. Edits dropped a file's group, and any local user could block them.
- An agent ignored SIGTERM behind a hung disk or mount. A program that exited while its embedded agent ran crashed. Overlapping asyncio sends overtook each other.
- One thread's small sends could keep another's larger one waiting for ever. A worker that had just been added was called unknown by `send` and `fetch`.
- Fetches from busy event loops could starve each other. `silent` by state left out workers while their agent caught up. `pthread_cancel` could abort the process, and a `close` in a signal handler could hang.
- Machines that were stopped one at a time could fail to catch up. `--safe-to-stop` allowed reboots after which nobody could save, as beside a failing disk. `hearsay why` and the table of `hearsay freshest` did not say when holders were not reliable.
- Waits for room in Python and in `hearsay send` were counted as refusals. Other bindings can avoid that with the new `count_refusals`.
- In Python, `close` gave no time to confirm under `INDIVIDUAL`, and an open could stop every greenlet for a second. The example coordinator skipped short lives, and called state lost that was only out of reach, or whose keeper had missed one question.

What the fixes cost:

- A sure fetch, and a moved worker's first save, need a majority of the witnesses. A new fleet that starts without one of them says `out_of_reach`, not `empty`.
- `restore` waits for three copies and for every agent that could run on this host, unless `-m` names one, and a yes from `--safe-to-stop` takes half a second. A stopping agent gives up on a hung disk after 10 s.
- While a change of machines or witnesses goes out, a witness that boots needs most of the other witnesses before it saves. Two machines that boot together need one more to hear of it, so among five they save nothing while a third is down.
- Dead machines that you retire must also be written off, unless most of the earlier machines and witnesses run on. With three of seven machines away, every fetch is `out_of_reach` until one is back or written off.
- A machine saves nothing while its file has fewer than three machines that the others' file has not retired.
- A fleet that shrinks to one or two machines saves nothing until most of the earlier machines or witnesses have the file.
- Once a fleet has run above an `event_resolution` of 0, `hold` keeps its margin of 256 at 0 too, so that it takes versions from before.
- Messages to a far machine that is gone fail up to four round trips later. A moved sender's last messages can fail if their receiver restarts.
- A moved worker's first save can wait a second longer. A move that reached any machine must be undone by another move.
- Receiving takes about three times the CPU in Python, which looks at its handler's frames, and more from deep inside a call stack.
- `freshest` is not reliable in more cases.
- From about 3,000 workers, queries that range over all rows and tables are slower. An agent at its least `agent_memory` sends smaller frames.
- `close` may pass its deadline to collect outcomes that its agent has.
- Large messages are slower when all of a machine's peers are on narrow links.

For those fixes there are `Worker::call_as`, `restore --unchecked`, [checksums in backups](../docs/internals/formats/snapshot.md), and more fields in [the dashboard's API](../docs/reference/monitoring.md#the-json-api).

## 0.3.0

Added:

- Promise 8: published state is synced to three disks, survives the loss of any two and a power loss of every machine, and follows moved workers. `empty` means that no saved version exists.
  A rolling restart goes on while other machines stay away, and `--safe-to-stop` waits for copies. New metrics, and the alerts `HearsayCopiesLacking` and `HearsayStateDiskFailing`.
- `hearsay fleet write-off`, for retired machines that will never hand their copies on.
- `hearsay restore`. It refuses a damaged folder by the `.manifest.json` that `snapshot --out` now writes, and takes older folders with a warning.
- `why`, `freshest` and the dashboard show where a version is kept, as do `State::kept_on` and snapshots without bytes, also in C and Python.
- `Presence::report_age`; `feed_age`, `behind` and `machines_behind` in `freshest`.
- `health`, `why` and the dashboard say what slow messages wait for, with `hearsay_message_wait_seconds` and `HearsayMessagesSlow`. `why` names a hung disk.
- `Worker::wait_for_message`.
- Agents skip records and fields that they do not know, so later additions can roll out one machine at a time.

Changed:

- Each entry of `silent` has its own grounds, and `coverage.reliable` is false only for the asker's own troubles. `stalled` needs the worker's agent to have watched it.
  An accepted message or a saved version counts as state heard.
- Above an `event_resolution` of 0, `publish` is no event, and a fetch does not raise `knows(q)`.
- Rows are coded against a base that the fleet shares. Above 256 workers, an unset `event_resolution` doubles from 100 ms up to 400 ms while differences are large.
- Above 256 worker ids, a machine takes every claim and row only while someone there asks. A first answer about a busy worker can be 0.8 s old, or 3 s for a row, and says so.
- For a running receiver, `delivery_timeout` runs only while no route leads to the receiver's machine. Backlogs after a heal share one pace.
- In a fleet of up to 16 machines, outcomes that no worker waits or polls for can come 25 ms later, which saves CPU.
- On a machine with no CPU left, senders to a reader that is behind gather their messages for up to 400 ms, so that it can catch up.
- Fleets of up to 512 machines form a cube. Machines that are slow to reach, or catching up after a cut, do not relay.
- While many machines restart, other workers' rows stay fresher and knowledge takes fewer bytes. For about a second, fewer messages are `exact`.
- A reliable `freshest` names no keeper whose claims are over 2 s behind. If that one is the best, the answer is not reliable.
- Members of `observer_group` may write no file in the run folder, which they could fill. With that group, an agent uses one inotify instance.
- A channel with expiring messages takes sends until its worker has 512 failures unread, or 16 in a compact mailbox.
- The history folds repeats, a scaled-in machine raises no alert, and the dashboard names lost machines, searches by several words and works better by touch.
- The agent encrypts with OpenSSL alone, so streams of large messages are slower on Debian 12 with AVX-512. `make build` and the package are optimised by a profile. Python is faster.
- `hearsay bench` has `--whole-job`, `unseen_faults`, and `unheard_flags` in place of `reliable_false_flags`. It cannot merge older raw results.

Fixed:

- Expiry gave `unknown` without a fault, `purge` miscounted, `news.entries` lost rises when an agent restarted, and an inherited failure could cover a clone's messages.
- Messages to a receiver that had ended could stay without an outcome, if its record of expired or purged messages had gone to disk.
- An expiry could come late if its sender lost its core while it read the clocks.
- Ages were too short behind a hung disk, while the agent was down or just after the subject's had restarted, and after a hypervisor's pause, which could also let an expired message through.
- A worker that had moved, or whose messages had only just been accepted, could be listed as unheard. `hold` let `freshest` name a stamp that was never reached.
- `silent(500ms)` could list a pause of 300 ms, and a closed optional worker became silent after a reboot. The history missed crashes while its own agent was down.
- Long, narrow or suddenly slow links failed or stalled messages. Publishers starved large messages. Only the smallest CPU quota was heeded.
- A large message on a narrow link got running workers listed, and so could a restart of their agent on a slow disk. A throttled machine stayed slow long after a surge.
- A full run folder crashed workers and askers, or kept an agent from restarting. Agents and workers did not start under `ulimit -v`.
- A worker could pass `worker_memory` with many unconfirmed messages, or while the fleet grew. One that kept sending never gave back the spare memory of a burst.
- A slow client held up others' fetches, a user who may only ask could hold up the agent, and `worker_group` could not fetch just after a boot.
- `status` could count one stuck channel twice, and a keeper could stay missing from one machine's `freshest` when more than six came and went.
- Idle connections held up `/ready`, and slow scrapes were cut off. The dashboard checks `Host` on loopback under any name.
- In Python, a thread that raised could confirm its message under gevent or a replaced `threading.excepthook`.
- When more rows were asked about than fit the memory, some never got their turn.
- An agent that had just restarted could call a worker that had just started `crashed`.
- Two runs of `hearsay init` could pick the same ports.

## 0.2.0

Wire and shared memory version 3.

- Promise 7, with congestion windows and room granted in turn. Agents spend spare CPU on shorter waits, up to `agent_cpu`, and routes keep within zones.
- `hold`, `publish`, `wait_for_copies`, `fetch`, `snapshot`, `send_to_all`, `news.entries`, expiring messages and `hearsay purge`.
- `Confirm::individual`, `flush_first`, `begin_close`, `busy_for`, ages of rows, and questions about a named incarnation.
- `health()`, `hearsay health` and `history`, metrics for each worker, optional workers, and `[access]`.
- Word of a failure is kept until it has been acted on. A worker learns only from messages and its own queries.
- Debian 13 and aarch64.

## 0.1.2

Faster large messages and queries, fresher rows under sparse traffic, and fixes to `news`, `freshest` and watches.

## 0.1.1

Wire and shared memory version 2, which made large fleets much faster.

## 0.1.0

The first version: messages with outcomes, the matrix clock and its queries, for C++, C and Python.
