# `snapshot` and `restore` refuse the top folder of a volume, and `restore -` finds no file

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the operator's tools
- Promises: U12
- Test: `test_the_top_folder_of_a_volume_holds_a_backup` and `test_lines_are_read_from_standard_input` in tests/cli/test_restore.py
- Cost: none

## How it showed

A backup that had been copied to a volume of its own was refused, also with `--unchecked`, since `lost+found` "is not a file". `restore -` said that there is no such file, although `init --hosts -` reads standard input.

## Cause

Every entry of the folder was taken for a state.

## Fix

A subfolder that has no worker's name is skipped. The manifest still shows any state that is missing. `snapshot --out` takes a folder that has only `lost+found`, and `-` is standard input. Both tests failed before.
