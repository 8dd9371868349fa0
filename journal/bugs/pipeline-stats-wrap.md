# After two crashes of an ingest, `/stats` cannot count every lost batch

- Rank: 1
- State: open
- Found by: an independent tester (a model), of the clients
- Promises: O9
- Test: tests/bugs/pipeline-stats-wrap.sh
- Cost: where a failure spans incarnations of an ingest, `/stats` gives a lower bound, and says so in `uncounted_ranges`

## How it showed

An aggregator was behind, its ingest was killed twice, and the aggregator's machine then booted. 400 batches were lost, and `/stats` counted 18 quintillion. With other numbers the count was too low, in silence.

## Cause

The example subtracted the numbers of an outcome's ends. An inherited range may span incarnations, which only the C++ header said.

## Fix

Only the false number is fixed. It counts the last incarnation's part, and the range itself as uncounted (`test_an_ingest_says_that_it_cannot_count_what_several_predecessors_lost`). Go's and Python's `Outcome` now say what the header does.

O9 promises that each is counted, so the bug is open, and the finder's script still fails. A mailbox keeps one mark for a channel, whatever the number of incarnations, so the library cannot split the range. The ingest would have to save its numbers before each send, which was not tried.
