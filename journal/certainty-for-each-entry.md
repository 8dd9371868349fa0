# Certainty belongs to each entry

## The problem

[One bit for a whole answer](right-or-not-reliable.md) had two jobs, and failed at both. On 500 machines `silent` called itself unreliable when 4% lost
power and during a one-way cut, so dead workers went unflagged for up to 6 s. 13% of polls were unusable in a rolling restart on 125 machines, and 31%
under faults on 1,000. One throttled agent in 20 removed the metric on state. Yet starved fleets still had false flags in reliable answers, since a
machine that stalls for a second looks just like one that has died.

## The rule

1. An entry blames a worker (`crashed`, `closed`, `stalled`, state unheard) only on the word of that worker's own agent, as of `report_age` ago.
2. Any other silence is `machine_unheard`. It says only that no word came in time.
3. `coverage.reliable` is false only for the asker's own troubles: its agent is down, late by 250 ms or just back, or hears under half of the machines.
4. No age is shorter than the truth, in any answer.

So a starved machine's workers are now listed in a reliable answer, where the answer used to be withheld. That is a change of meaning, and the benchmark
keeps it in sight: `false_flags` counts blame in every answer, reliable or not, and `unheard_flags` counts the rest.

## Stalled

| Option | Finding |
|---|---|
| The last report showed a gap of over 250 ms (before) | Blames a pause of 300 ms whose end is reported late, and every worker of a paused machine whose agent wakes first |
| The agent has seen a gap of the whole threshold | Not built. The report takes up to 225 ms, so every stall would first be `machine_unheard`, and a watch records only the first cause |
| **The agent has watched a gap of 0.6 s, counting at most two ticks for each of its own turns** | Chosen |

A threshold of 500 ms listed a pause of 300 ms in the simulator: an idle worker's last call can be 100 ms before the pause, and its next waited up to
225 ms for a bulletin. The end of a stall now gets a bulletin of its own. That costs nothing unless workers really stall, since the bar follows
`silence_threshold`.

## State

It used to rest on holders' claims, from any machine. So one late machine made every entry doubtful, and the age counted from when a claim was made, up to
0.4 s short.

The subject's own agent sees each acceptance, but only when the status comes back, which under starvation takes seconds. One time cannot serve both "never
short" and "never blame", so there are two. The age counts from when the accepted message left. The listing counts from when word came, or from now while
messages are in flight to a machine that can be reached. The price is that a worker whose only receiver dies is listed a second later.

| Question | Choice |
|---|---|
| Count new stamps, or messages? | Messages. With intervals of 500 ms, or a fixed 10 s, a busy worker has no new stamp for that long |
| A dead worker's backlog? | Not news: a run counts only if the worker has sent or moved on since it was last heard |
| Where to keep the time of departure? | In two spare bytes of each waiting message. A ring of probes for each worker needed a policy for probes to dead machines, and a field in each channel costs 3 MB |
| An event that only a query taught? | The subject's agent takes the holder's claim, dated earlier by the time that noticing takes, but not before the event was made. Without that floor, a check on real processes found ages 0.4 s too long. Allowing only 225 ms made 2 seeds in 400 too short, since a second-hand holder can claim first |

The simulator found three mistakes in the first version. A new agent took a worker's messages to itself for news. A rebooted machine's word on state was
dropped with its outdated roll. And a hurried bulletin carried the last tick's bounds under its own time. A run on real processes then
listed a dead worker late. We took the cause to be an old message that reached a receiver's successor, which no longer counts.

Four more ways were found in which a worker that had just been heard was listed. In each, the agent vouched for more than it had seen.

| The agent | Now |
|---|---|
| Went on reporting a worker that had moved away, for twice `delivery_timeout`. A machine that did not hear the new home had it as closed and unheard, on a report milliseconds old | The report of its end is the last. Later bulletins repeat it with its age, which takes a flag on the wire |
| Moved the later bound only at a look that found messages in flight, or when a status dated one. A second copy of an old message brings a new stamp, and could come and go between two looks | The look that finds nothing moves it too. That also replaced the special case for messages that are given up. It lists a worker up to 50 ms later |
| Stopped looking once the receiver's machine was out of reach, though the session sends the same bytes when a route returns | It keeps looking while anything is in flight |
| Died between an acceptance and its next report | A departure is written to the view at once |

A new agent could instead assume that something had just been heard. But each restart would then hide every quiet worker for a whole threshold.

## The asker's own troubles

Hearing half of the machines "within a second" was too lax once lateness elsewhere stopped counting. An asker that is cut off would list idle workers from
0.7 s on, while their machines still counted as heard. So half must have been heard within 0.7 s.

An agent that returned waited 1.5 s whenever any other machine was down. It now stops waiting after 0.5 s for machines to which no route leads.
It also waited that long unless all machines were heard within 0.2 s at the same instant, which one distant machine rules out. Now news from the gap's end on will do, while it is under 0.4 s old.

A starved asker judged everything as of its last gap, so it missed crashes of which it had been told. Only `machine_unheard` is judged so now.

Looking back could still turn `machine_unheard` into `stalled`, on a report over a second old. So an asker that had been paused blamed a worker that had been running for 1.5 s, where every other machine had stopped doing so.
The entry's `report_age` was true, but the brief also wants no running worker blamed. Looking back now only spares a worker.

## Clocks that stand still

KVM stops a paused guest's clocks. After 10 s of that, messages with 2 s to live were handed over, and ages stayed 10 s short for good, since the latest of
two times for one event wins.

| Option | Finding |
|---|---|
| Shift every stored instant | Not built. They are in the view, every mailbox, the spill files and the sessions' buffers |
| Keep a list of pauses, and add those that an age spans | Not built. A time that another machine gives afterwards would count the pause twice |
| **Move the protocol's clock on** | Chosen. Everything already copes with a suspend |

Each link already bounds the difference of two clocks from both sides. A frame whose time is beyond the old upper bound proves a pause. The check comes
before the link's own estimate sees that frame, or the peer would be told the new difference and place old expiries 10 s late. Corrections overshoot by
up to a round trip, so that nothing is short. They could then chase each other, so machines compare their uncorrected clocks.

It needs a neighbour that was not paused and that this machine knew before. The bounds are kept in the view, since an agent that restarted after a pause never found it.

| What else might show a pause | Finding |
|---|---|
| A step of the wall clock, or of the RTC | Not built. It looks the same as setting a wrong clock right, which would then fail every message that expires |
| KVM's flag that the guest was stopped | Not built. The kernel clears it as soon as it sees it, and tells no program |
| All links break at once | Not built. So they do in a cut, and a worker can run before its agent has looked |
| A neighbour that was paused too has corrected its clock | Not built. Its correction may be for an earlier pause of its own, and a wrong guess would spread through the fleet |

So between waking and a neighbour's first frame, a reliable answer can have ages that are short by the pause. With no such frame, a machine in a fleet of three or more turns unreliable after 0.7 s by its own clock.
Nothing local can close that window. Every clock that a worker can read has stood still, and it may run before its agent does. The host's clock (`ptp_kvm`, the RTC) is a privileged device that many guests lack.
Even an answer that was checked against it, or against a neighbour, would be as stale if the pause came just before the call returned.

## Keepers that are far behind

On six machines whose links of 2 Mbit/s were overfilled, 241 of 128,107 reliable answers named a claim that had ended over 3 s before. Each was marked `behind`, but a program written for 0.2 does not look at that.

| For a keeper whose feed is 2 s behind | Finding |
|---|---|
| Leave it out | Not built. If it is the best, a reliable answer would offer an older state as the newest, or none |
| Make the answer unreliable | Not built. One slow machine would spoil the answer for every subject that it keeps, however far down the list |
| **Leave it out if another is as good. Otherwise name it, in an answer that is not reliable** | Chosen. In five runs no reliable answer named a claim that had ended over 2 s before. But in that overload only 36% of answers are reliable, where 93% would be otherwise |

## Measured

In the simulator, 50 machines, a poll every 10 ms (`sim_test --gtest_filter='Incident*'`): every poll is usable through the loss of 4%, a cut of a third
in both directions or one, a cut of a scattered fifth and a starved third, and at least 99% through a rolling restart that includes the asker. All lost workers are
listed within 1.02 s, and no running one is blamed.

On real processes, with one agent of 20 stopped for 80 ms in every 100, none of 30 answers about state was unreliable, and the metric was always there. After a
pause of 10 s with stopped clocks, no message was handed over late.

The benchmark with 600 workers at 50 messages a second, and 75 agents on two cores of a loaded host (`--pattern peers --queries`, 12 s):

| | Running workers blamed | Listed for their machines | Missed flags | Usable polls |
|---|---|---|---|---|
| Before, one run | 41 listed in all, none in a reliable answer | | 4 | not counted |
| Now, three runs | 0, 0, 0 | 10, 68, 8 | 0, 0, 0 | 100%, 54%, 100% |

The asker's own agent is one of the starved, which is what the 54% shows. The runs were minutes apart, under different loads.

We had put the 4 missed flags of every starved run down to the agents. They were the benchmark's: it took 12 s to read every thread's figures at the end of the warm-up,
and then began and ended all its faults within 130 ms. Workers also record now when their host did not run them, since `stalled` is true of those. Two runs had
3 false flags until that covered a successor's first moments too.

With 4,000 workers on 500 agents and 32 cores, two runs had 265 and 59 false flags. In the second all were `stalled`, and the 24 that we read were of workers that the host had not run for 0.9 to 1.9 s, on reports under a second old. The dashboard
had itself lost its core for 0.7 s between the answer and dating its note. A flag is now judged as of the question.

Five runs since had 0, 2, 0, 1 and 2. The last three flags said `crashed`, on reports under 0.6 s old, of workers that the benchmark had killed. They came 1.1 to 1.5 s after it had started the successors, and it excuses 1 s.
Once it recorded when they opened, [every such flag proved true](one-swamped-host.md#the-flags-were-the-scorers).
