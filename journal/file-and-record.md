# The fleet file proposes, and the record decides

In 0.4.0 every process believed its own copy of the fleet file. That gave [misnamed workers](bugs/fixed/refused-file-misnames-workers.md), [rival moves](bugs/fixed/rival-moves-bury-saved-state.md), [a worker on two machines](bugs/fixed/moved-receiver-reads-out-of-order.md) and [a split fleet](bugs/fixed/living-witnesses-given-up.md).
The options that lost below were argued, not built.

## Clients

An agent leaves a table of its names in the run folder, and clients search it in place. Of the file they parse only the first keys and `[access]`.

| Workers | `Worker::open` in 0.4.0 | Now | `Observer::open` in 0.4.0 | Now |
|---|---|---|---|---|
| 10 | 0.28 ms | 0.27 | 0.07 | 0.07 |
| 3,000 | 10.3 | 0.39 | 9.8 | 0.10 |
| 32,768 | 114 | 1.19 | 88 | 0.61 |

These are medians of 41 calls, in one run on a very busy host. The largest worker's 90th percentile was 2.7 ms. What still grows is the search for `[access]`, which may be anywhere in the file, and the mailbox.

- **The old text listing** would have each client parse and sort every name at every change.
- **One file name** for the table would show the names of a change that is then rolled back. So the file is named by the digest, which the view stores last.
- **Settings in the table** were a mistake: with a full run folder, a new memory bound could not be taken up. Commands read them from the view.
- **Scripts add a worker and use it in the next line.** That worked by taking the id from the file. Now `open` waits, if the file is under 2 s old, until the agent has judged it.

## What a file asks for

Names, `moves`, retirements and write-offs only accumulate, so a file of any age is safe. Addresses, zones and marks do not.

- **The difference between an agent's last file and its new one** was the plan. Files are also edited while agents are down, so the last one would have to be stored. And an edit back to what a stale file already says is no difference.
- **The record's addresses for all** would break fleets whose files differ on purpose. The fault driver's proxies are one.
- **A count of `edits` in each entry** needs no memory, and was chosen. Its cost is that an edit by hand must raise it, or reach every machine.

A file's changes are first tried on a copy of the record, so one that contradicts it changes nothing.

## Moves

The simulator found that a number could fall. A forced move was decided and the worker started, and then all lost power with the votes synced but not the record. The old home booted and started it under the earlier count.
Asking the witnesses at each boot would stop restarts while the record cannot change. Instead a worker starts under a new count only once one more entry is decided, since witnesses sync each entry before they vote on the next.

A first version ignored the moves in the greeting of any agent without a record. Numbers then fell [before the first entry](bugs/fixed/moves-before-the-record.md), since the new home had opened the worker by its file. Now [it cannot](drafts-of-the-first-entry.md), so they are ignored again.

Sending all names on every link at each change cost 7.5 MB a second for each agent, at 8,000 workers and 4.7 moves a second. An agent that has a record now sends them only in a greeting.
