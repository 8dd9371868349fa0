# Queues that outlive their reader

The problem: deploying a worker with a million unread messages lost them all, and draining first took 52 s and still lost 34,351.

## The design

A queue has a binding of its own, and is `read`, `kept` or `ended`. A successor on the same machine resumes after the last recorded
reading, so taking over walks only the ring in memory, however long the queue is. What was unsettled is a gap with the fate `unknown`,
as a rejection is. The calls are `set_queue_grace`, `fresh_queue`, `left_unsettled` and `stop_receiving(Drain::for_successor)`.

| Option | Why not |
|---|---|
| A new binding for each incarnation, which inherits the letters | A contact would need the first and last binding of its queue, and its cache line is full |
| End the queue when the grace is over | A message sent just before would fail at once, where it used to wait a whole timeout |
| Say `stopping` when the grace is over | A sender takes that as final, so a late successor could not reopen the queue. The roster tells senders to stop instead |
| Take messages for as long as they come | A dead worker's traffic would cross the network and fill its disk for good |
| Make a plain `stop_receiving` expect a successor | Programs call it before a reboot, which would turn the later messages `unknown` |
| Write what arrives meanwhile into `learnt` | That is a register for each column and run. Instead the row goes on rising, and what the ended reader knew is put there once, and answered from |
| Give each id in the view both a queue and a binding | It took 16 bytes an id, and two memory plans no longer fitted. A binding no longer moves when a reader ends, so reports are ordered by incarnation and phase, and one number does |
| Fail the queue after five readers in a row that read nothing | A supervisor that restarts a broken build every 100 ms would throw a backlog away in half a second, whatever its grace. Now the grace must have passed as well |

With ten million unread, `backlog_times` gave 0.9 to 6.9 ms from a close or a crash to the successor's first message, in six takeovers on an overloaded host.

## Is a sender heard by a queue that nobody reads?

The first design said no. Statuses and fates carried a bit for it, and the sender's agent left such messages out of its testimony.
That cannot be made right: when the successor opens, the message is heard at once, but the sender's agent learns of that a bulletin later, and meanwhile it listed the sender as unheard.
To be safe it would have to take the message for one in flight, and list nobody. Counting the acceptance gives the same lists, as it does for a paused reader, and both bits are gone.
The cost is that a worker whose only receiver has died is listed one grace later.

## Wrong guesses

- 56 of 300 seeds gave a short `unheard_for`. Two fixes of the product followed, and both went again: the simulator's truth had not counted kept queues.
- `news.entries` are made when a letter is queued, for the subjects of that time. A successor with other subjects gets `entries_cut`.
- A channel's mark was taken as proof that a moved sender's old messages were still in order. A kept queue has marks of an earlier reader, which may have been taken over since. So the proof is now a reading by the present one, or a letter that is still queued.
- A test of leaks found two pages too many. One was a table of outcomes that did not start on a page. The other looked the same, but was a gap that stayed for good: a worker logs one only when it reads on, and by then its sender may have asked for the last time.
- An independent tester (a model) found that a drain which counts letters reads on when its backlog expires, that a worker which opens
  and closes in a loop kept its senders waiting, that one bad start cut a long grace short, and that an expired message among those in hand became `unknown`. Each has a test in tests/sim/kept_queues_test.cpp.
