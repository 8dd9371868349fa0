# In Python, a loop over a log that a signal interrupts can skip a record

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise J1: "a read that reaches its end gave exactly those of one commit". P8: a wait that Ctrl-C ends has taken nothing.
`LogStream`: "A later loop goes on where the last one stopped."

Steps: a worker reads its own log of 300,000 saved records with `records.extend(log)`, so that none of the program's own code stands
between the log and the list. A signal handler's exception (Ctrl-C, or an alarm that bounds each step) ends that loop, and the program
loops again, until a loop ends by itself. It then rewrites the log from what it has read, as the manual says, and saves.
Each later loop must give all the rest, or raise. CONTROL=1 has a handler that raises nothing.

## Cause

Cause (read): python/hearsay/_log.py, `LogStream.__iter__` (and `__aiter__`): `yield records.popleft()`. CPython runs signal handlers just
after a call returns, so the record has left the queue and is never yielded. `Worker.receive` avoids calls at that point, and
`Snapshot._loop` gives its stream up after such an exception. `LogStream` does neither.
