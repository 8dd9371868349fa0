# The example pipeline sums every series for a prefix that it cannot parse

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise O10 (examples/pipeline/README.md): a query sums the series that match its prefix, or fails.

Steps: a batch has `api.requests;env=prod` (a key with a tag, as Graphite writes it), `disk.90%` and `other`. Queries give the first two as their
prefixes, typed as the README types its own. Each must count 1, or be refused. Each gets 200 and the sum of every series. CONTROL=1 escapes them.

## Cause

Cause (read): examples/pipeline/gateway.go, `query`: `URL.Query` drops a pair that has a `;` or a stray `%` in silence, and no prefix means all.
It needs Go, and SOURCE, the project's root, which defaults to the current folder.
