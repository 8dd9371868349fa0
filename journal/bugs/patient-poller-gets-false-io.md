# A reader that polls a log every 2.5 s gets no record, and then a false `io`

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (include/hearsay/log.hpp): `next` "fails with `timed_out`, and may then be called again, or with `io` if the commit's pages are gone".

Steps: three healthy machines, and a saved log of 1,000 bytes. A program opens it, and polls `next` without waiting, every 2.5 s. It never gets a
record, and at last gets `io`: "the log's pages are not those that its head names". CONTROL=1 polls every 0.5 s.

## Cause

Cause (read): LogDesks::tick frees a desk's area 2 s after its last answer, but leaves that answer standing. The reader copies zeros, asks again, and
returns. LogReader::try_next counts each as a refusal, and eight in a row are `io`.
