# After two crashes of an ingest, `/stats` counts 18 quintillion lost batches

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), of the clients
- Promises: O9
- Test: `test_an_ingest_says_that_it_cannot_count_what_several_predecessors_lost`
- Cost: where a failure spans incarnations of an ingest, `/stats` gives a lower bound, and says so in `uncounted_ranges`

## How it showed

An aggregator was behind, its ingest was killed twice, and the aggregator's machine then booted. 400 batches were lost. With other numbers the count was too low, in silence.

## Cause

The example subtracted the numbers of an outcome's ends. An inherited range may span incarnations, which only the C++ header said.

## Fix

It counts the last incarnation's part, and the range itself as uncounted. Go's and Python's `Outcome` now say what the header does.

The count is still not exact, so the finder's script, which demands at least the true number, still fails. A mailbox keeps one mark for a channel, whatever the number of incarnations, so the library cannot split the range. The ingest would have to save its numbers before each send, which was not tried.
