# On waking from a hypervisor's pause, expired messages are handed over and reliable answers are wrong, for up to 0.3 s until a neighbour is heard

- Rank: 1
- State: open
- Found by: an independent tester (a model), known bugs
- Promises: see below
- Test: tests/bugs/pause-first-moments.sh, expected to fail, which CI does not run. `UncheckedClock`, for all but those first moments
- Cost: a machine that hears nobody holds back other machines' expiring messages, and those behind them, for up to 1.2 s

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

The first moments cannot be closed. Take two histories of one machine, alike up to a moment. In the first, its neighbours' next frames are late, or it is cut off. In the second it is paused there with all its clocks, and woken an hour later. Every clock, register and byte on the machine is the same in both until a frame comes. So it does the same in both, and whatever it hands over or calls reliable in the first is wrong in the second.

To be right in the second, each `receive` of a message that expires and each answer would have to wait for a round trip that began after the call. A pause can come just after that too. So no rule closes the window.

All that follows them was a choice, with rank 1. It is now closed but for [expiry in a long silence](pause-and-long-cut-hand-over-expired.md): **a neighbour's frame checks the clock for 300 ms, and an unchecked clock is not trusted for what concerns another machine.**

| While it is unchecked | Before | Now |
|---|---|---|
| Answers, among three machines or more | Reliable for 0.7 s | Not reliable |
| Answers, of two | Reliable for good | Reliable only if no pause could change who is listed or named. So the survivor still reports a lost machine, once the threshold has passed |
| Another machine's request or expiring message | Handed over | Waits at the head of its queue, until a neighbour is heard, its life ends, or nobody has been heard for 1.5 s |

On real processes, with the network back 1 s late, both ended 0.30 s after waking, where they had lasted 0.63 s and 1 s. In a fleet of two with 5 s, they also ended after 0.30 s. Each is one run of the script that 13633252 removed, which still fails for those moments.

The readers decide, from one word of the view, so that holds without an agent too. A second word shows whether an earlier release's agent has taken over, which would leave the first as it was.

**Why 300 ms.** Idle neighbours send every 100 ms, and TCP repeats a lost packet after 200. A shorter check would lapse at each loss on a small fleet's link. To get near a round trip, every idle link would need a frame each round trip.

| Option for messages | Why not |
|---|---|
| Set `may_have_expired`, and hand it over | The program must know to look |
| Drop it at once | A stall of the agent would cost messages, against promise 7 |
| Hold it for all its life | The survivor of two machines would stop its reader for up to 30 days. |
| Hold it, and drop it after `delivery_timeout` | This was built first. An independent tester (a model) showed that it weakened promise 4: with only the sender's agent down, a running reader lost messages that had an hour to live. It also dropped them in an upgrade, where the last check looked ages old |

Making the lone one of two machines unreliable would have been one rule for all sizes. But such a fleet could then never report a loss.

**A slip.** The first version looked a holder's machine up by its public id, and so crashed once a column had been reused. Only `--churn` showed it, and that had not been swept.

**What is left.** The ages that the lone one of two machines gives go by its own clock: an unknown age would excuse an optional worker, and blank every outage's length. So do all judgements of a machine's own workers, which were paused with it. Machines that are paused together check each other's clocks in vain.

## A second look

A reviewer (a model) noted that "a pause can come just after that too" proves too much: an answer need only be true at some moment of its call, which a round trip begun within the call ensures. So a safe rule exists, and it has not been built.

| Rule | What stands in its way |
|---|---|
| A round trip within each call, shared by all that wait | `silent`, `freshest` and `try_receive` are promised never to wait. Each hand-over is a call of its own, so one thread would get one request or expiring message for each round trip |
| A clock of the host, such as KVM's PTP device | We had no machine with one, so it could not be tested |
