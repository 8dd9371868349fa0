# `hearsay publish` replaces a log without `--replace` while its agent is down or paused

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Test: `test_publish_leaves_a_log_that_it_cannot_look_up`
- Cost: Without `--replace`, `publish` waits for a sure lookup, and publishes nothing while the state is out of reach. Such a refusal begins and closes an incarnation

## How it showed

Promise S1 (saved state is not lost), J11, and `hearsay publish --help`: only with `--replace` does it publish "even if the worker keeps a log".

Steps: w0 has a saved log. `hearsay publish --as w0`, with no --replace, comes while w0's agent is down for a second after a crash; then while that agent is paused for 4 s; and then while the two other agents are down for 3 s. Each time it must refuse or fail, and leave the log. It waits for the agent, publishes and exits with 0, and `log read` then finds no log. Only `--incarnation` still reads it, until three more incarnations have published.

## Cause

`keeps_log` asked `find_published`, which is made for displays and never fails. Only a sure lookup says `kept_as_log`, so an agent that was not serving, a timeout, an unsure answer and a damaged log all counted as "no log".

## Fix

`publish` opens the worker and calls `resume`, and goes on only if that succeeds. A lookup before the opening would not do even if it were sure, since the last incarnation may commit in between.

Going on when the newest version in reach is a published one was considered, to keep `publish` working during a cut. A later log may be out of reach then, so that needs `--replace` too.

The simulator runs no commands, so it could not have found this. "A state is sure" is now `doubt_about`, in `client/resuming.hpp`.

The test was seen to fail on 0b717b7d with the keepers stopped. Its case with the worker's own agent stopped passes there too.
