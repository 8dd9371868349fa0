# asyncio: after an `AsyncWorker` is entered again, waiting flushes succeed for messages that were never delivered

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: M38, B4, P15
- Test: `test_a_worker_that_has_ended_does_not_open_again` in tests/python/test_asyncio.py
- Cost: A retry loop must make a new `AsyncWorker` for each turn

## How it showed

An error left `async with worker` while 20 tasks waited in `flush`, and the program entered it again. 18 of them returned
normally, though the receiver never ran.

## Cause

A waiting call reads the object's handle afresh at each try. After the second opening it asked the new incarnation, which
had sent nothing.

## Fix

An object is one incarnation, as `Worker` is and as in C++. Entering one that has ended raises `Closed`, and says to make a
new one. After an orderly close it used to give the closed worker back in silence. An opening that has failed may be tried again.

The other way was for each wait to note its incarnation. That is one check in each of `send`, `receive`, `flush`, `close`,
`wait_for_copies`, `busy` and snapshots, and any that was missed would be this bug again. The manual never said that
an object opens twice. The tester's script holds, once it makes a new object on `Closed`.
