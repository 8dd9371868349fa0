# Known bug 2, on real processes: on waking from a hypervisor's pause, expired messages are handed over and reliable answers are wrong

- Rank: 2
- State: impossible
- Found by: an independent tester (a model), known bugs
- Promises: see below
- Test: none, since it is a stated limit
- Cost: none

## How it showed, and its likely cause

- Kind: wrong answer. M36 and api.md: "`receive` never returns it after that time", "An age is never too short"; K2. promises.md excuses it (E59, D6).
- Takes: a pause with stopped clocks, of a machine whose worker is working through a queue.
- Saw: after a pause of 6 s, for 41 and 53 ms in two runs: 38 and 49 messages with 4 s to live were handed over 6.2 s old, and as many reliable `silent(3 s)` left out a worker that had stopped 6 s before.
  In one run each: if its network comes back 1 s late (CUT=1): 1,033 messages, and reliable wrong answers for 0.63 s. In a fleet of two (MACHINES=2 CUT=5) it stays reliable and wrong for all the 3 s watched.
  The control (the clocks run on) passes.
- Cause: `HiddenPauses::observe` (src/protocol/liveness/hidden_pauses.cpp) needs a neighbour's frame, and clients do not wait for it. One machine is half of two, so it never turns unreliable.
- Fix: the first milliseconds may have no cure but words in api.md and the headers (D6). The rest can shrink: no reliable answer, and no expiring message from another machine handed over,
  while no neighbour has been heard for some 100 ms, also in a fleet of two.

## Fix

Nothing was changed. Take two histories of one machine, alike up to a moment. In the first, its neighbours' next frames are late, or it is cut off. In the second it is paused there with all its clocks, and woken an hour later. Every clock, register and byte on the machine is the same in both until a frame comes. So it does the same in both, and whatever it hands over or calls reliable in the first is wrong in the second.

To be right in the second, each `receive` of a message that expires and each answer would have to wait for a round trip that began after the call. A pause can come just after that too. So no rule closes the window.

It could be shortened where no frame comes at all, and that was weighed:

- A fleet of three or more is already unreliable after 0.7 s. The same for a fleet of two would make the survivor of any outage unreliable for as long as that lasts, so that such a fleet could never report a lost machine.
- Holding back messages that expire while no neighbour is heard would stop the reader's one queue, and so the channels of its living senders, for up to 30 days. That breaks promise 6 at every cut, to spare a pause that comes with one.

The proof was checked again. A mark on the doubtful answers does not help either: any answer may be the first after a pause, so all would carry it. The manual therefore defines ages and expiry by the machine's own clock plus what its neighbours have shown, in one place. A program's own deadlines go by that clock too.
