# After an upgrade from 0.4 with a file that lacked a worker, one that is added by hand gets that worker's state

- Rank: 1
- State: fixed
- Found by: an independent reader (a model), and then staged
- Promises: S1, B1
- Test: the three `test_a_line_that_is_added_by_hand_*` in tests/cli/test_saved_state.py
- Cost: the file that brings a lacking worker back needs `upgraded = true` on its line. In a fleet that came from 0.4, a line without that key waits while a listed machine has never started

## How it showed

The upgrade's file lacked the last worker. A line for a new one was written by hand, with the next id, and a sure fetch of it gave the other's state. That also happened if the only disk with the copy came later.

## Cause

Copies of 0.4 go by id. [The earlier fix](offline-add-fetches-strangers-state.md) marked only the lines of `fleet add worker` as new, and took every other line for an old worker's.

## Fix

Only the file of the founding is taken at its word. Later, a line without the key is refused an id that has such copies, and the error names both cures. While a disk has yet to tell of its copies, that one addition waits, and the log says so. After that the worker is recorded as new, so no later disk can give it any.

A machine that comes later still, with such a copy and no record, refuses to start by a file that calls that worker new. It starts by one without that line.

| Option that lost | Why |
|---|---|
| Take a line without the key for a new worker's at once | The whole file, installed late, would get a sure `empty` for its old workers, for good |
| Refuse the file while a disk has yet to tell | Every edit by hand that adds a machine with its workers would be refused |
