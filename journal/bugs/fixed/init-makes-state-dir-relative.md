# `init --state-dir /var/lib/hearsay` can write a relative path, so installed agents keep state elsewhere

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: T7, F3, U27, S2
- Test: `test_init_writes_paths_as_they_were_given` in tests/cli/test_edits.py
- Cost: none

## How it showed

`init` was run in a folder above the `--state-dir` that it was given, as in a container build, and the file was installed in /etc/hearsay. Agents kept their state under that folder, the volume stayed empty, and new containers had no saved state.

## Cause

`toml_path` wrote every path under the file's folder relative to it, whatever the user had given.

## Fix

A `Fleet` keeps the three paths as they were written, and the writer uses that text. `init` spells a path anew only if it is relative and the file goes to another folder than the working one. The test fails on 0.3.0 and passes now, and the script and its control hold.
