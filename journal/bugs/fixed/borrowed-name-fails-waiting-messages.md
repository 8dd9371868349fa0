# `hearsay send --from`, `publish --as` and `restore` fail the messages that wait for that worker

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: M7, M11
- Test: `test_waiting_messages_are_left_for_the_next_program` in tests/cli/test_borrowed_names.py
- Cost: none

## How it showed

Messages waited for a worker that was not running, and one of these commands was run under its name. They ended `not_delivered`, although the real program started well within the timeout.

## Cause

The command opened the worker, and only then called `stop_receiving`. In between, the agent queued what was waiting, and the close failed it back.

## Fix

The request for an incarnation now says that it only sends, and the agent starts it as one that has stopped receiving. The test failed before for `send` and `publish`.

The library has no such option. A program that opens a worker and closes it without reading still fails what was queued, as promise 4 says.
