# Urgent messages and requests are refused though none has failed

- Rank: 3
- State: open
- Found by: an independent tester (a model), messages
- Promises: M33
- Test: tests/bugs/requests-refused-without-failures.sh, expected to fail
- Cost: none

## How it showed

A worker sent an urgent message and a request in turn, and called `flush` but never `outcomes`. From round 4,097 both were refused with `outcomes_unread`, while `flush` still succeeded. A worker that made only requests, of which half were rejected, also got that error at times. There it passed by itself.

## Cause

The ledger remembers each run of requests until the outcomes around it are read, and refuses urgent sends past `kMostRequestRuns`. Delivered outcomes hold those runs as failures do.
