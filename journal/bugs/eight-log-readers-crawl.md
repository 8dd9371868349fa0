# More than four readers of logs on one machine throw away most of what they pull

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (docs/reference/logs.md): any worker or observer can read a log, a handle may have 8 open, and logs move at "about three quarters of the link's
rate". docs/promises.md 7: overload costs time, and each gets a share.

Steps: five healthy machines on links of 100 Mbit/s. On one that keeps no copy, eight `hearsay log read` each read a log of 10 MiB, which takes the link
7 s. After a minute they have about a sixth of it, and the machine has pulled 700 MiB. CONTROL=1 reads the same logs four at a time.

## Cause

Cause (read): there are four desks. LogReader::is_turn_over ends a turn once it is 200 ms old and has copied one batch of 16 pages, and the first answer
takes longer than that. The other 240 pages that it has asked for are thrown away, and LogDesks::take drops up to 4 MiB that were pulled ahead. None of
those pulls is withdrawn, so they fill the link, and the next reader's first answer is late in its turn.
