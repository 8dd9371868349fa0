# A fail-over waits for commits that were never saved to cross a narrow link

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

F4, F5, state.md: `fleet move worker --force` "moves the worker at once, heard or not. `resume` then takes most of the witnesses and one member of the replica
set, and the next save three machines". logs.md: promise 9 covers a log's commits.

Five machines. w0 on m0 commits about 2 MB a second. m0's link falls to 1 Mbit/s, so its saves fall behind. After 15 s the operator moves w0 to m1 with --force.
The successor calls again after `timed_out`, and is started again after any other error.

Expected: it saves within 60 s, since two sound machines have every saved commit. Seen: it waits while all that was never saved crawls over the bad link,
which by the rates takes about 16 s for each second of the fault. CONTROL=1: m0's agent is killed at the move, so that the fleet has strictly less to go by.

## Cause

Cause (read): as in frozen-disk-blocks-log-fail-over.sh. `Lookups::advance` takes the newest head that any member has, and `SetChanges::on_read` makes it a goal,
though the other members' answers show that it was never saved. `SetChanges::last_progress` then counts each page as progress.
