# With over 128 `freshest_exact` questions at once, some never get a turn

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/exact-questions-have-no-line.sh, expected to fail, which CI does not run
- Cost: none

## How it shows

Plain use. A10 and B8: `freshest_exact` asks every machine. Promise 7: overload costs time, and each gets a share.

Steps: a file of 500 machines of 8 workers, with default settings, of which three run. A coordinator has 300 threads, and each asks
`freshest_exact` about a worker of its own, again and again, with a deadline of 5 s. The machine answers 500 a second, which is a turn
for each in 0.6 s. But some get 75 answers in 20 s, others none, and hundreds of calls time out.

## Cause

Cause (read): Clerk::canvass_soon drops what comes after 128 subjects (`kMostCanvassed`). Whoever was served asks again at once, and the
others only after 250 ms. AskBoard::take goes through them from the lowest id.

CONTROL=1 has 120 threads.
