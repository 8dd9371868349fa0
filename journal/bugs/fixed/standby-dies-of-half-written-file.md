# A standby exits on a half-written fleet file, with `standing by` as its last word

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Test: `test_a_standby_outlasts_a_file_that_is_written_in_place`, `test_a_standby_that_ends_takes_back_its_word`
- Cost: If the old agent stops while a file is unreadable, the machine has no agent until it is readable again

## How it showed

A standby says `standing by`. The fleet file is then written again in place, as `hearsay fleet show > fleet.toml` does, and is empty for 0.5 s. The old agent is stopped 2 s later.

Expected: the standby takes over, since the file is good and unchanged. The running agent goes on through such a write.

Seen: the standby has exited, its last word is still `standing by`, and the machine has no agent.

## Cause

`stand_by` gave up at the first bad read of a changed file, and printed nothing to standard output as it ended.

## Fix

A standby that has been ready tries again for 10 s, with one warning. If it ends without serving, for any reason but a kill, it prints `not standing by`. The unit's reload now reads the word `serving`, where any second line would do.

Taking over with the last good file was rejected. The running agent may have followed an edit that only the standby's release refuses, and the standby would undo it.

Each test that is named above was seen to fail on 0b717b7d.
