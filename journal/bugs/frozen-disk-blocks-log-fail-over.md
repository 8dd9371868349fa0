# A frozen disk with an unsaved commit blocks reads of the log, and its fail-over

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

F5, state.md: after `fleet move worker --force`, `resume` "takes most of the witnesses and one member of the replica set, and the next save three
machines". logs.md: promises 8 and 9 cover a log's commits. J4: `read_log` waits only "until no saved commit can be later".
operations.md: a machine with "a full or failing disk" is replaced in its sets, with no operator.

Five machines. w0 on m0 commits to its log 200 times a second. m0's disk stops taking writes, as under fsfreeze or a stalled volume, and its agent runs on.
After 8 s an observer on m1 reads the log. Then the operator moves w0 to m1 with --force, and a supervisor starts it again whenever a call fails or takes 5 s.

Expected: the read ends, and the successor saves, within 30 s each. Four machines are sound, and two of them have every saved commit.

Seen: neither, for as long as the disk is frozen: "the machines that keep the log's pages are out of reach, or have lost them".

CONTROL=1: m0's agent is killed as well, so that the fleet has strictly less to go by. PLAIN=1 moves without --force: m0 then never releases w0.
Needs libfuse3-dev. The freeze must fall into a sync of the log, which it mostly does; the script tries up to five times.

## Cause

Cause (read; `hearsay why` shows the version on m0 alone): m0 has synced a commit whose pages no other member has pulled yet, so it was never saved.
`Store::is_available` (src/protocol/state/store.hpp) is true for its cached head, though `LogStore::is_hung` lets no page be read. So `StateAnswers::read`
gives that head to every reader, and `SetChanges::on_read` and `on_copied` make it a goal of each change of set, which then always fails.
`failing_disks` leaves out a hung log store (`StateService::tick`), so m0 is also chosen for each new set.
