# `hearsay publish` takes an unsure answer for "no log", and replaces the log

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Test: `test_publish_leaves_a_log_that_it_cannot_look_up`
- Cost: Without `--replace`, `publish` waits for a sure lookup, and publishes nothing while the state is out of reach. Such a refusal begins and closes an incarnation

## How it showed

Promise (`hearsay publish --help`; journal/log-api.md): `hearsay publish` replaces a worker's log only with `--replace`.

Steps: three machines. w0 has a saved log, and `hearsay publish --as w0` is rightly refused. Its machine is cut off for a few seconds, and the same command is given again. It is not refused, though that machine has the log on its own disk. After the cut the log is gone: `log read` and `open_log` say that the state was published. Only `--incarnation` still finds it, until four more have published.

## Cause

`keeps_log` asked `find_published`, which is made for displays and never fails. Only a sure lookup says `kept_as_log`, so an agent that was not serving, a timeout, an unsure answer and a damaged log all counted as "no log".

## Fix

That of [publish-drops-log-without-replace](publish-drops-log-without-replace.md), which is the same bug.

The test was seen to fail on 0b717b7d with the keepers stopped. Its case with the worker's own agent stopped passes there too.
