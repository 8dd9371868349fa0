# Any local user can hang `hearsay key drop`, and every other edit of the key or fleet file

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), stress
- Promises: A4
- Test: `test_a_user_with_no_rights_cannot_hold_up_an_edit` in tests/cli/test_users.py
- Cost: An edit that is killed leaves a lock file, which only the same user or root can take over. Another user is told to remove it

## How it showed

Another local user held `flock` on the fleet file's folder, and `hearsay key drop` waited without limit or word.

## Cause

Edits locked the folder, which needs only the right to read it.

## Fix

`EditLock` locks a private file beside the edited one, and removes it afterwards. It says when it waits, and gives up after 30 s. The test fails on 0.3.0 and passes now, and the script and its control hold.
