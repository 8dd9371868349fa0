# More than four readers of logs on one machine throw away most of what they pull

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `OpenRing.IsReadAsFarAsItWasAskedForThoughAnotherReaderWaits`
- Cost: A turn can last for as long as 1 MiB takes to come

## How it showed

Promise (docs/reference/logs.md): any worker or observer can read a log, a handle may have 8 open, and logs move at "about three quarters of the link's rate". docs/promises.md 7: overload costs time, and each gets a share.

Steps: five healthy machines on links of 100 Mbit/s. On one that keeps no copy, eight `hearsay log read` each read a log of 10 MiB, which takes the link 7 s. After a minute they have about a sixth of it, and the machine has pulled 700 MiB.

## Cause

A reader left its desk once its turn was 200 ms old and had brought 16 pages. The other 240 that it had asked for were thrown away, with up to 4 MiB that were pulled ahead. Those pulls filled the link, so the next reader's first answer was late in its turn too.

## Fix

At the end of its turn a reader only stops asking, and leaves once it has taken what it asked for. While another waits, nothing is pulled ahead. The script's readers then had 80 MiB in 8 s, for 94 MiB pulled.

A reader that is itself slow leaves all the same, once all its answers have lain there for a turn.

The test was seen to fail with the fix's core line undone.
