# What users see of a log

[The worker's side](log-clients.md) ran in C++, behind a private header. Before it could be public, backups lacked logs, a worker could not change from one kind of state to the other, failures showed only as timeouts, and nothing bounded readers.

## Choices

| Question | Choice | Why not the other |
|---|---|---|
| How is a log kept short? | `begin_rewrite` and `end_rewrite`, and only once it has been read to its end | Marks were values that could be mixed up, and a type more in four languages. A program that trimmed a log which it had not read would lose it |
| How does published state become a log? | `open_log` names the version that it replaces, and starts empty | As a first record, the old state could pass the limit on records, and every reader would have to know it for good. A plain "start empty" would drop the state at each start of a program that misused it |
| What does a snapshot give for a log? | An entry that is out of reach, with the obstacle `kept_as_log` | With a stamp and no bytes, a program's own backup would save nothing and succeed. A new field would break Python programs that unpack a `State` |
| Who makes that obstacle? | The client, from a flag in the reply | Released Python clients raise on an obstacle that they do not know |
| Are the two calls virtual? | No | Programs' own stand-ins for `Worker` and `Queries` would stop compiling |
| Does opening wait in C? | No, the first read or append does | Go and Python wait in slices. An open that began again with each would never end over a round trip longer than a slice |
| Does Python wait in the library? | Never: it polls, from 0.1 to 20 ms apart | The GIL then guards each log, and threads, tasks and greenlets share all the code. The figures below show no cost in rate |
| What is a log's file in a backup called? | `<worker>+log`, under a manifest of format 3 | Under the bare name, an older `restore --unchecked` with no manifest would publish it as a state |
| Does `--json` hold logs? | No: it warns, and exits with 4 | A line is read whole, and sealed by one checksum |
| What bounds readers? | Eight logs on a handle. Each has 64 KiB of pages, and its record counts as the program's | One at a time would fail threads and merges at random |

## What was found

An independent tester (a model) staged the first three on real programs.

| Fault | Cure |
|---|---|
| Four slow readers kept all four desks, and another worker could not resume until they had finished | A reader leaves its desk after 200 ms if another waits, and between tries. The turn ends only once it has brought pages |
| After three crashes late in a rewrite that went a little with each commit, every commit failed with `too_large`, and the advice was to rewrite | At first only the words changed. [The bound has since gone](bugs/fixed/crashes-in-rewrites-stop-commits.md) |
| `hearsay publish` buried a log with no word, and no call could read an earlier incarnation's | It needs `--replace`, and `read_log` takes an incarnation |
| The class was named `Log`, as the agent's logger is, in one namespace | `StateLog` |
| `read_log` called a worker unknown if this machine had yet to hear of it | It asks the witnesses, by a snapshot. No test stages that |
| The error for a log that every copy lacks a page of said to restore it, and nothing could. The tester staged that too | `hearsay log restore`, whose commit frees the damaged ones |

The fuzzer `log_room` scribbles on a ring, a desk and their areas while the agent restarts. It then requires that messages pass, that no saved record is lost or changed, and that the worker can write again. It found nothing in 6,000 seeded inputs, and has not been run under libFuzzer.
Of four checks that were taken out of the agent in turn, its usual 200 inputs missed two: the bound on an ask's pages, and that on a ring's `written`. They crashed without the allocation of a ring that a restart finds, and without the header being posted again.

## Figures

Rows of 100 bytes, with a commit every 10,000, until all are saved. Three agents over loopback on one virtual disk, an untrained build, and a load average of 40 to 70 on 32 cores. One run each, by scratch programs that checked every row, so they show only the order of things. CPU is the client's, in µs a row, at 256 MiB.

| | Write 1 MB, ms | Read it | Write 256 MiB, s | Read it | CPU to write | To read | A small save at 256 MiB, ms |
|---|---|---|---|---|---|---|---|
| C | 38 | 4 | 1.8 | 0.23 | 0.17 | 0.08 | 2.3 |
| Go | 43 | 8 | 1.6 | 1.1 | 0.57 | 0.44 | 1.4 |
| Python | 40 | 4 | 1.7 | 0.76 | 0.54 | 0.28 | 2.0 |
| asyncio | 47 | 9 | 2.3 | 1.2 | 0.78 | 0.44 | 3.1 |
| `hearsay log`, with its start | 70 | 20 | 2.7 | 0.71 | 0.31 | 0.26 | |
| `restore`, and `snapshot --out` | 60 | 20 | 2.8 | 0.61 | 0.32 | 0.16 | |

The program's peak memory was 9 to 11 MiB at both sizes. Go reads slowest, probably since each record is a call into C, under two locks. Python takes 64 KiB of records with each call.

### Lines of a file

`bench/log_lines/line_times.py` appends a file's lines through each interface, reads them back and compares. The files were 200 and 1.1 million lines of the system's C headers (40 MB), and 6,673 random lines of lognormal sizes up to 500 KB (64 MB). These are whole processes, the least of three runs, on a busy host, so go by the CPU. Each cell is seconds, and CPU seconds.

| | Append 200 | Read | Append the headers | Read | Append the uneven | Read |
|---|---|---|---|---|---|---|
| C++ | 0.023, 0.004 | 0.006, 0.004 | 0.47, 0.15 | 0.13, 0.11 | 0.48, 0.04 | 0.08, 0.06 |
| C | 0.020, 0.004 | 0.006, 0.004 | 0.45, 0.15 | 0.14, 0.11 | 0.50, 0.04 | 0.08, 0.06 |
| Go | 0.048, 0.015 | 0.013, 0.013 | 0.63, 0.35 | 0.29, 0.27 | 0.71, 0.08 | 0.20, 0.16 |
| Python | 0.139, 0.105 | 0.100, 0.098 | 0.77, 0.44 | 0.48, 0.43 | 0.93, 0.21 | 0.21, 0.16 |
| The program | 0.025, 0.011 | 0.012, 0.010 | 0.55, 0.19 | 0.29, 0.24 | 0.62, 0.05 | 0.13, 0.10 |

A tenth of a second of Python's is its start. Without that, the worst gap was Go's read of short records: 0.41 s of CPU, or four times C's. Taking 64 records with each call into C made it 0.31, and one allocation for them all 0.27. Only that cell of Go's is from after the second change.
Go's append still makes a call for each record. Gathering them would put off the error of a full quota, which must name the record that was not appended.
A first reading of 1.3 s for Python was the test's own fault: `PYTHONUNBUFFERED` was set.

## Open

- A log is read only once it is sure. So while most witnesses are away, a backup still has an unsure published state, but no log at all.
- `restore` gives a log's copies one timeout for each 32 MiB, since it cannot see their progress.
- Those that wait for a desk have no order among them.
- A fetch of a damaged log says `set_out_of_reach`. Only `read_log` and `open_log` say `log_damaged`.
- Logs under gevent, and the words of `wait_for_copies` on a disk that is really full, were tried once by hand, and have no test.
- The example has not been run with tables of hundreds of megabytes.
