# A query of the example counts the aggregators' own series as samples

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), of the clients
- Promises: O10
- Test: `test_a_query_counts_just_the_samples_that_an_ingest_took`
- Cost: an ingest refuses keys that begin with `pipeline.`

## How it showed

With no prefix, or with `p`, the two counts were 2,023 and 2,000, which the example's page says means a loss. A prefix that was not UTF-8 found nothing. From a lead: a line of over 64 KiB ended its connection.

## Cause

Aggregators keep their counts of batches among the samples, with one copy. The prefix went through JSON as a string. Go's scanner stops at a line that does not fit it.

## Fix

Only a prefix that begins with `pipeline.` finds those series. The prefix also goes as bytes. Sending it only so gave wrong totals beside an earlier build, as a second tester found. A long line is skipped, and logged like any bad one.
