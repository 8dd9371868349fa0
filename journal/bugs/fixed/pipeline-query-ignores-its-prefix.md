# The example pipeline sums every series for a prefix that it cannot parse

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `test_a_query_that_cannot_be_read_is_refused`
- Cost: none

## How it showed

Promise O10 (examples/pipeline/README.md): a query sums the series that match its prefix, or fails.

Steps: a batch has `api.requests;env=prod` (a key with a tag, as Graphite writes it), `disk.90%` and `other`. Queries give the first two as their prefixes, typed as the README types its own. Each must count 1, or be refused. Each gets 200 and the sum of every series.

## Cause

`URL.Query` drops a pair that it cannot parse, and no prefix means all.

## Fix

Both routes use `url.ParseQuery`, and refuse an error, an unknown name or a repeated one with 400. An unescaped `&` would otherwise still have cut a prefix short.

Each test that is named above was seen to fail on 0b717b7d.
