# After two crashes of an ingest, `/stats` cannot count every lost batch

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), of the clients
- Promises: O9
- Test: `test_an_ingest_counts_what_several_predecessors_lost`
- Cost: an ingest of the example needs a folder that it can write, and writes 32 bytes there before each batch

## How it showed

An aggregator was behind, its ingest was killed twice, and the aggregator's machine then booted. 400 batches were lost, and `/stats` counted 18 quintillion. With other numbers the count was too low, in silence.

## Cause

The example subtracted the numbers of an outcome's ends. An inherited range may span incarnations, which only the C++ header said. Go's and Python's `Outcome` now say so too.

## Fix

Before each send, an ingest notes its number in a file, by incarnation and receiver. A successor adds up those that a range covers. Failures are inherited only on one machine and within one boot, so the file needs no sync.

A crash between the note and the send counts a batch that was never sent, and so was lost too.

If a range begins before the file does, `uncounted_ranges` says that there may be more. An ingest that cannot write the file empties it, and goes on. It cannot tell if an incarnation in between was given another folder, so the example's page asks for the same one.

## Other ways

- The first fix gave only a lower bound, and said so. O9 promises that each is counted.
- The library cannot split the range: a mailbox keeps one mark for a channel, whatever the number of incarnations.
- `publish` before each send would need no file. It was not built: three disks would sync all the time for a count that matters only on one machine, and each restart would wait for them.
