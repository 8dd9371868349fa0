# In Python, a loop over a log that a signal interrupts can skip a record

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Test: `test_a_signal_handlers_exception_drops_no_record`
- Cost: A record of 20 bytes takes 150 ns in `for`, against 100, and 410 in `async for`, against 175. One of 4 KB takes as long as before

## How it showed

Promise J1: "a read that reaches its end gave exactly those of one commit". P8: a wait that Ctrl-C ends has taken nothing. `LogStream`: "A later loop goes on where the last one stopped."

Steps: a worker reads its own log of 300,000 saved records with `records.extend(log)`, so that none of the program's own code stands between the log and the list. A signal handler's exception (Ctrl-C, or an alarm that bounds each step) ends that loop, and the program loops again, until a loop ends by itself. It then rewrites the log from what it has read, as the manual says, and saves. Each later loop must give all the rest, or raise.

## Cause

The generator did `yield records.popleft()`. CPython runs signal handlers just after a call, so the record had left the queue and was never yielded.

## Fix

Python keeps no queue of records. Each step takes one from the library by a subscript, after which no handler runs, as `receive` does. A record that finds no memory makes every later step raise. Python's own copy of the rule against rewriting an unread log went with the queue.

Each test that is named above was seen to fail on 0b717b7d.
