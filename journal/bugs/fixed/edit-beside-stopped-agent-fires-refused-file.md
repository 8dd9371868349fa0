# A refused file that stays installed makes its retirements once it is touched, or edited while its agent is stopped

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), who tried the last fixes of saved state and edits
- Promises: R4, S1
- Test: `test_no_restart_or_touch_makes_what_was_refused`, `test_no_edit_beside_stopped_agents_makes_what_was_refused`
- Cost: to write a refused file again no longer asks again. After a refusal, the next file retires or writes off only if it is up to date

## How it showed

A file that retired m3 with its workers was refused, and the ground for that later went. An unrelated `fleet mark optional` with the agent stopped, or a bare `touch` while it ran, then retired m3 and deleted a worker's saved state, in 7 of 7 runs. Plain restarts held.

## Cause

[The fix before](rest-of-refused-file-fires-later.md) remembers a digest of the whole text. The command never reads that, and a reload ignores it.

## Fix

The machine remembers that a file was contradicted until another has passed. Meanwhile:

- The same text proposes nothing, whether it is met at a start or written again.
- Another text retires or writes off only if it has every addition, move and retirement of the fleet files' machines and workers. An edit with no agent cannot bring those, so the file stays refused. One that has them all is what `fleet show` and the same commands would give.
- An edit with an agent would bring them, so it fails first. The agent shows the refusal from its start on, and no longer only once it has witnesses to judge the file by.

| Option that lost | Why |
|---|---|
| Remember the refused retirements themselves | The operator's second try, from `fleet show` on another host, has the very same lines, and must pass |
| Never let a file that is out of date retire | A file that is kept elsewhere, and misses a move that a worker made by itself, would be refused with no cause |

The first test replaces `test_a_restart_does_not_make_what_was_refused`, whose last step held that to install the file again is to ask again.
