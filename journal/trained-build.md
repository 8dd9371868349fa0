# A build that trains itself

## The problem

On 125 real machines, link-time optimisation with a profile took the agent from 14.6–15.4 to 13.4–13.7 µs a message. But a profile that is
checked in goes stale with each change, and one that users must make is not used. So `make build` makes it.

## What to train on

| Option | Finding |
|---|---|
| The simulator | It would make the build reproducible, but has no event loop, TLS or waiting |
| `hearsay bench` | Its children are killed, and write no counts. It needs gigabytes of `/dev/shm`, and fails a run that a busy machine starves |
| **A program of its own, `bench/training`** | Chosen. 400 workers on 20 agents for 6 s, then streams. Each machine is a process, since threads that share counters lose counts. A cap on CPU brings slots and relays on any host |

The streams are kept short. The compiler optimises for size whatever is outside the hottest part of the training, and a stream runs
a few loops millions of times. For the same reason that part is 99.9%, and functions that never ran are optimised as usual.

Only the layers are trained. The static libraries keep the profile's gain but lose their intermediate code, which another version of g++ would refuse.

## What it gains and costs

On an idle host of 32 cores, three runs of each in turn. The load is 640 workers on 20 agents at 500 a second, publishing, in slots of 1.6 ms.

| | Quick | Trained |
|---|---|---|
| The agent's µs a message | 27.2, 25.6, 24.6 | 25.3, 24.5, 25.1 |
| A stream of 128 bytes, million a second | 4.5, 5.8, 6.6 | 7.7, 7.7, 5.2 |
| The build without debugging information, s | about 60 | 125 |

We expected a tenth of the agent's CPU, and on this host the difference is within the noise. Our guess is that the kernel has most of the agent's time
there: on loopback a send also does the receiver's work, and waking an idle virtual core costs the waker 16 µs.

## One function that took 25 minutes to link

Each link came to take ten minutes, and the client library's over 25, in one partition. We first linked with `-fno-lto`, to get on. A debugger on the compiler then named `Endpoint::accept`. It was marked `gnu::flatten`, which across files inlined the whole ledger many times over, into 591 kB of code, where the next largest function had 25 kB. The mark is gone. The profile still inlines its hot calls.

Both builds now compile eight files as one, as the others do. Such a batch cannot be given a dependency on the counts, so their date is in its command.

The same came back with a `gnu::flatten` on `SeatedWorker::glance`, whose slow path reaches the whole ledger: three partitions of every link ran for over five minutes. That mark is gone too. Flatten only a function whose callees are all small.
