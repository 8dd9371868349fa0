# `hearsay publish` replaces a log that is out of reach, without `--replace`

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (J11; `hearsay publish --help`): `publish` replaces a worker's log only with --replace.

Steps: w0 saves a log, and `hearsay publish --as w0` is rightly refused. Its machine is cut off for 6 s, and the same command is given
meanwhile. It exits with 0. The worker's state is now those four bytes, and `open_log` and `log read` fail with `incompatible`.
The log is left only under its incarnation's number, until three more have published.

## Cause

Cause (read): keeps_log (src/cli/state.cpp) is true only for the obstacle `kept_as_log`, which only a sure lookup gives. One that is unsure
or times out, an agent that is still waiting, and a damaged log all count as "no log".

CONTROL=1: no cut.
