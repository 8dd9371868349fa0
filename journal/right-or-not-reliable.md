# An answer is right, or says that it is not reliable

Three kinds of answer were wrong in 0.1.2 while `coverage.reliable` was true.

## Catch-up taught workers what no message had brought

To keep sparse rows within 5 s, agents gave overdue workers the newest stamps that anyone held
([the reasons then](answers-at-scale.md#sparse-traffic)). With 1,250 ids, one message from A to B made 1,246 workers know its event
within 5 s, and after both had died `freshest` named four holders that had never heard it. Every promise held to the letter, which
is why no check saw it. Frontiers, floors and crowding are gone, and such rows lag. The simulator now fails any step in which a
row rises with no message and no query.

## Starved agents listed workers that were sending

With 32 agents sharing a fifth of a core, and 64 workers that all send, `silent(1s, state)` was asked 130 times in 13 s.

| | Reliable answers | Of those, wrong |
|---|---|---|
| 0.1.2, one run | 28 | 22, listing up to 13 workers |
| Now, two runs | 0 | 0 |

The benchmark with 1,000 workers at 50 messages a second, and 125 agents on two cores of a loaded host, gave 1,937 false flags with 0.1.2. It now gave 950,
none of them in an answer that called itself reliable. That is one run each: a second of each did not end in its 45 s.

`reliable` looked only at the asker's own agent and at how many machines were heard. But signs of life are the last thing that a
starved agent sheds, so all were heard while their claims were seconds late.

| Option | Finding |
|---|---|
| Not reliable while the own agent sheds work | Not built. It misses a healthy asker among starved machines, and is false on a machine that is only tight |
| Judge silence as of the oldest news | Not built. It makes ages too short, and one starved machine would hide every death |
| One flag for all answers, false if any machine is behind | Not built. A starved machine would stop the dashboard from accusing it |
| **Evidence of lateness, for each kind of answer** | Chosen |

For life, the evidence is what a death cannot cause: bulletins of several machines that come over 700 ms late, or a machine that
has a route but is not heard. For state, each bulletin says whether its origin is behind with its claims, and
[versions](one-repair.md) say whether any were missed. That also ends the 35 ms after an agent's return, in which it had heard who
lives but not yet who had learnt what.

The first version judged lateness at each tick. The simulator then found wrong answers in the 25 ms between a machine's first
bulletin after a cut and the next tick, so a bulletin that shows lateness now says so at once.

Since an agent that never called itself reliable would pass all this, the simulator also fails one that is joined to every machine and
stays unreliable for 3 s.

## Ages were too short

| Cause | Now |
|---|---|
| An unknown age counted from the agent's start | It is `kUnknownAge`. A flag beside the age would leave every program that compares ages wrong |
| Instants before the boot were cut to 0 | They are negative |
| CLOCK_MONOTONIC stops in a suspend | The protocol's clock is CLOCK_BOOTTIME, and deadlines are converted. Shifting every stored instant when the agent notices a suspend would leave readers wrong until it had |
| A holder that had missed the first claim gave its own time, and only a later repeat corrected it | It asks for what it missed. The subject's own machine adds the age, which outlives the first holders. Of two distant times for one event, the earlier stands |
| A claim that waited for budget, or for a new agent, was dated when it was made | It is dated when the stamp was first noticed, or when the gap began |

Dating by the gap first used the moment as of which silence is judged. After two pauses in a row that is the start of the first, and
one seed in 2,450 had an age 1.9 s too long. A guess can still be too early, and the earlier time stands, so an agent that has just woken
now hears the others before it volunteers.

That was only half of it: 2 of 1,270 seeds with paused agents still had ages 0.3 s too long. Just after a pause, a link knows the two clocks' difference only
roughly, and the repairs that come then are dated far too early. Each claim's time now counts as a range, as wide as the time that it took to come.

## What was still wrong

At full size (`--workers 4000 --machines 500 --rate 50 --pattern peers --queries`, 32 quiet cores, `54d1008`), three runs gave 1,448, 2,990 and 951 false flags,
against 5,611, 3,022 and 3,706 with 0.1.2. But 4, 3 and 0 of them were in answers that called themselves reliable. Our guess, not tested, is that when only one or two
machines stall for a second, before any bulletin is late, nothing tells that from their death.

The rule was then changed: see [certainty for each entry](certainty-for-each-entry.md).
