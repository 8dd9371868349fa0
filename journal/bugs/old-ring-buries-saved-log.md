# A worker that is moved away and back can make its saved log unreadable

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (docs/promises.md 8 and 9): a saved commit, or a later one, can be read whole, and is in the state of every later incarnation.

Steps: as in moved-back-worker-gets-old-ring.sh, but the first process has appended 400 KB since its last commit, and its agent has been restarted
since. The second process rewrites the log, as `wants_rewrite` may ask, and appends 800 KB. Its commit is never saved, but from then on every read, on
every machine, fails with `io`. So does the `open_log` and read of each later successor. All disks
are sound, and the saved commit is out of use. CONTROL=1 waits a second before the second process opens.

## Cause

Cause (read): both processes write one run, as in that script. After the agent's restart the first one's uncommitted pages do not count, so
LogStore::begin_writes has no sum to hold the second one's against. LogGate then mends the gap from the disk without checking its upper end, and admits
a head over two histories. It is live and trimmed, so that machine also drops the saved head. No member takes it, and nothing ever gives it up.
