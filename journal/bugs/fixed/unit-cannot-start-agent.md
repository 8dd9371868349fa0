# No agent can start under the package's systemd unit

- Rank: 2
- State: fixed
- Found by: a fixer (a model), when the unit first ran under a real systemd
- Promises: none
- Test: `KeyFile.IsReplacedWithoutFchown`, `tests/install/unit-under-systemd`
- Cost: none

## How it showed

The agent exited with 7, "cannot keep the owner, group and mode of .../view", and was restarted for ever.

## Cause

The unit's filter refuses `fchown`. The table of names takes the view's owner, and that called it even with nothing to change. Only `systemd-analyze` had ever read the unit.

## Fix

Both ways of copying a file's access call it only for a real change.
