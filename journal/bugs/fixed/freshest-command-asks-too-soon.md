# `bench/interfaces/times.py` fails, since `hearsay freshest` is not reliable

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), timing the interfaces
- Promises: none
- Test: tests/cli/test_freshest.py
- Cost: the command takes 1.5 s where an answer stays unreliable

## Cause

It was put down to the scene's one crashed worker, whose answer is in fact reliable. Each interface is timed as w0, which becomes the best holder and last reader of the workers that answer it, and then closes. The program's turn came within the second for which such a loss leaves an answer unsure. After each of four interfaces, two or three subjects were unreliable at once, and none a second later. So the answer was right.

## Fix

An operator who asks just after a crash meets the same, so the command now asks again for up to 1.5 s, unless the trouble is its own machine's. The benchmark waits for that before it times an interface.
