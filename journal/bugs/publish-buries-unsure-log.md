# `hearsay publish` takes an unsure answer for "no log", and replaces the log

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (`hearsay publish --help`; journal/log-api.md): `hearsay publish` replaces a worker's log only with `--replace`.

Steps: three machines. w0 has a saved log, and `hearsay publish --as w0` is rightly refused. Its machine is cut off for a few seconds, and the same command
is given again. It is not refused, though that machine has the log on its own disk. After the cut the log is gone: `log read` and `open_log` say that the
state was published. Only `--incarnation` still finds it, until four more have published. CONTROL=1 leaves out the cut.

## Cause

Cause (read): keeps_log in src/cli/state.cpp is true only for the obstacle `kept_as_log`, which only a sure lookup gives. One that is unsure, times out or
finds a damaged log counts as "no log".
