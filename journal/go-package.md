# The Go package

## The problem

Monitoring is written in Go, and a pipeline built on 0.4.0 had to write its own binding. That one blocked in C, so it held threads and ignored cancellation. The aim was the whole API, with at least half of C's rate.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| Native or cgo | cgo over the C API | A native client would repeat about 7,000 lines, and break with each layout. Not built |
| Errors, which C keeps for each thread | One function pins the goroutine, makes the call and copies the sentence | A C wrapper for each call that copies it. Pinning did not show in the profile, and is written once |
| Several goroutines on one descriptor | One goroutine waits in Go's poller for a round, and wakes all who joined. Only the head of each line joins | A standing goroutine that polls would show life for a stuck program |
| Sending `void*` | Wrappers that take `char*` | cgo checks the whole object behind a `void*`, and refuses bytes in a struct with pointers |
| Queries on a closed handle | They return an error | A zero `Presence` would say that the worker shows life |
| A dropped worker | It stays open | A finalizer would crash it at a time that the collector picks |

Fetches and `WaitForCopies` ring no descriptor, so they wait in C in slices of 10 ms.

## Speed

`python/bench/compare.py`, with three million messages of 200 bytes between two machines on one quiet 32-core host. Go 1.19, and a library without the profile. In millions a second.

| Step | Go | C in the same runs | Ratio of medians |
|---|---|---|---|
| First version, six runs | 1.44, 1.62, 1.49, 1.68, 1.11, 1.66 | 3.55, 4.11, 4.23, 3.58, 4.22, 4.21 | 0.37 |
| Handles pass as integers. Three medians of three | 1.69, 1.91, 1.76 | 4.04, 3.78, 3.85 | 0.46 |
| One lock for a receive, and no exact clock for a call that makes progress | 2.01, 1.98, 1.86 | 3.85, 4.20, 3.60 | 0.51 |

The last two changes were timed only together. At 200 KB the first version already matched C, at 3,700 to 5,900 a second against 3,400 to 5,300.

The wrong guess was that a pointer to C's memory costs nothing to pass. With Go 1.19 the profile showed an allocation and a pointer check for each call. The clock was the library's doing: a handle whose descriptor was in use read the exact time in every call, which took a tenth of the receiver.

The receiver sets the rate, since it crosses into C twice for each message. Those crossings are about a quarter of its samples, and the locks a seventh. Holding a confirm back until the next receive would save one crossing, but a crash would then turn finished work into `unknown`. A program that needs more can confirm in batches.
