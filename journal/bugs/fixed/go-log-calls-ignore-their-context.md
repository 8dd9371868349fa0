# In Go, calls on a log wait 10 ms for each waiting goroutine, whatever their context

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Test: `TestAppendsThatWaitStandInALine`, `TestWaitsForCopiesStandInALine`, `TestEachRecordIsASignOfLife`
- Cost: With over 16 goroutines in `WaitForCopies`, the later ones look only as those take their turns

## How it showed

Promises O2 (any goroutine may make any call), O5 (waits for logs "notice the context's end within 10 ms") and J3 (`commit` never waits).

Steps: 200 goroutines append to one log while the agent is paused, so that they wait for room. The program calls `Commit`, and then cancels their context. Each of the two must take well under half a second. Each takes 2 s: 10 ms for every goroutine that waits.

## Cause

Each waiting goroutine held the log's mutex for a slice of 10 ms in turn, and a mutex heeds no context.

## Fix

Those that must wait stand in a line, as senders do, and only the first waits in the library. `Commit` can still wait for that one slice.

Two neighbours went with it. Each `WaitForCopies` held a thread, so 10,000 would have ended the program: now 16 at most do. And `Next` showed life only once in 64 records.

All three tests were seen to fail on 0b717b7d. The first two time nothing: they look for the line in the goroutines' stacks, so they fail for any other design too.
