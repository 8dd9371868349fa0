# In Go, calls on a log wait 10 ms for each waiting goroutine, whatever their context

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promises O2 (any goroutine may make any call), O5 (waits for logs "notice the context's end within 10 ms") and J3 (`commit` never waits).

Steps: 200 goroutines append to one log while the agent is paused, so that they wait for room. The program calls `Commit`, and then cancels
their context. Each of the two must take well under half a second. Each takes 2 s: 10 ms for every goroutine that waits.

CONTROL=1 has one goroutine append.

## Cause

Cause (read): go/log.go, `LogStream.try`: it holds the mutex `turn` for a whole slice of 10 ms in the library. The others queue on that mutex, which
heeds no context, and each then spends its own slice too.
