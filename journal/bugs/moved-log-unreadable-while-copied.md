# Nobody can read a saved log while its worker's new machine copies it

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (docs/reference/state.md): "A fetch is sure if the whole replica set answers ... Other machines do not matter", and "no backlog delays that".

Steps: five healthy machines. A worker with a saved log of 150 MiB closes, opens on a machine outside its set, reads the log, and commits a byte. That
machine's link has 50 Mbit/s from then on, so its own copy takes 25 s. Meanwhile nobody can read the log, which is whole on three fast machines:
`snapshot --out` exits with 4 and lacks it, and `log read` times out with the advice to write machines off. CONTROL=1 leaves out the commit.

## Cause

Cause (read): the new machine's head waits at its gate until it has pulled the whole log. StateAnswers::read tells of it as `newer`, and
LogReader::try_open takes any `newer` for `set_out_of_reach`, though every member has answered and so shown that it is not saved.
