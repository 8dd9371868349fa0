# `hearsay publish` replaces a log that is out of reach, without `--replace`

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Test: `test_publish_leaves_a_log_that_it_cannot_look_up`
- Cost: Without `--replace`, `publish` waits for a sure lookup, and publishes nothing while the state is out of reach. Such a refusal begins and closes an incarnation

## How it showed

Promise (J11; `hearsay publish --help`): `publish` replaces a worker's log only with --replace.

Steps: w0 saves a log, and `hearsay publish --as w0` is rightly refused. Its machine is cut off for 6 s, and the same command is given meanwhile. It exits with 0. The worker's state is now those four bytes, and `open_log` and `log read` fail with `incompatible`. The log is left only under its incarnation's number, until three more have published.

## Cause

`keeps_log` asked `find_published`, which is made for displays and never fails. Only a sure lookup says `kept_as_log`, so an agent that was not serving, a timeout, an unsure answer and a damaged log all counted as "no log".

## Fix

That of [publish-drops-log-without-replace](publish-drops-log-without-replace.md), which is the same bug.

The test was seen to fail on 0b717b7d with the keepers stopped. Its case with the worker's own agent stopped passes there too.
