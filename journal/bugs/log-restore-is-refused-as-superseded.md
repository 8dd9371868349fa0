# `log restore` is refused as superseded while an unsaved commit crawls from the old machine

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/log-restore-is-refused-as-superseded.sh, expected to fail, which CI does not run
- Cost: none

## How it shows

A worker commits 20 MiB over a link of 8 Mbit/s, and is moved with `--force`. Until that commit has reached another machine, `hearsay log restore` exits with 8: "the version to replace is not the worker's newest". It works once that has, or the old agent is stopped.

## Cause

The command takes the version to replace from a snapshot, which gives the unsaved commit. `open_log` [passes over it](../rules/an-unsaved-commit-holds-up-nobody.md), and wants the two to be equal. Fetches should pass over it too.
