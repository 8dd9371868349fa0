# A backlog that fills a disk stops the log commit that would drain it, for good

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `DiskRoom.*` in tests/runtime/log_files_test.cpp
- Cost: queues spill only while 320 MiB are free, where it was 64

## How it showed

A worker confirmed each batch once its log had saved it. It was paused while its queue filled the disk. From then on it could not save, so it never read on.

## The cause

Spills could fill a disk until 64 MiB were free, and logs wrote only while 256 were.

## The fix

`DiskRoom` has one order of reserves: the record and copies may take all, logs leave 256 MiB, and spills 64 MiB more. A disk too small for any log still spills down to 64. Each commit then frees some of the queue, which can refill only above the logs' mark.

| Option | Verdict |
|---|---|
| Keep the old mark on a machine without logs | The queue may come before the first commit, as it does here |
| Leave twice `log_quota` for logs | A shared disk with 4 GiB free would spill nothing |

So a disk that is smaller than the manual asks can still stop a worker that must rewrite over 64 MiB before it confirms anything.
