# A reader that polls a log seldom never gets through it

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promises J5 (`next` may be repeated after `timed_out`, and is `io` only if the commit's pages are gone), J8 ("Nothing is lost: call again") and C18.

Steps: no fault. A C program opens a saved log of 3 MB, and then takes from its own loop whatever records have come, with a timeout of 0.
(a) It looks every 2.5 s. (b) On another machine it looks every 0.8 s, while a second process there reads a short log ten times a second.
Each must have the whole log within 60 s: four or five looks would do. (a) gets nowhere, and is then told `io`: "the log's pages are not those that
its head names". (b) mostly needs 70 looks or more. An `AsyncWorker` polls so too: with a task that kept its loop for 0.8 s at a time, opening
and reading three records took 18 s, 27 s and twice over 30 s, where `resume` took 2 s. CONTROL=1 has both look every 0.2 s.

## Cause

Cause (read): (a) src/protocol/state/log_desks.cpp, `LogDesks::tick`, frees a desk's area 2 s after its last ask, though its answers still stand. So
`LogReader::try_next` reads zeros, asks again, and gives up for good at the eighth time. (b) `LogReader::keep_desk`: a lease lasts 0.5 s, and every
reader takes the first desk whose lease has run out, though three others are free. `Fetcher` has `patience_` for such clients.
