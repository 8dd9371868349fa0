# `--safe-to-stop` counts on an agent that was told to stop seconds ago

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), who tried [the wait for closing workers](joint-stop-leaves-workers-silent.md), of which it is a regression
- Promises: R23
- Test: `test_no_second_of_three_may_stop_while_an_agent_waits_for_its_draining_worker` in tests/cli/test_leaving.py
- Cost: the answer waits for up to 12 s more while another agent is stopping

## How it showed

One agent of three waited for its draining worker. A second after its SIGTERM, another was told that it could stop too.

## Cause

Half a second of fresh word used to outlast any stop that had begun. A stopping agent now beats for up to 5 s, as it always could behind a busy disk.

## Fix

The status says which machines have asked to be routed round, and the advice begins its wait again while one that is heard has. Counting such a machine as unheard would have said no to every quick restart, and left the checks of copies as they were.
