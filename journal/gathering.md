# Gathering for a reader that is short of CPU

## The problem

On 1,000 one-core machines, the recorded run left the busiest receivers up to 52 s behind, and they never caught up. With ticks on 500, one machine fell 9 to 12 s behind. We had no counters from those agents.
Each such worker gets 23,000 messages a second from 4,000 senders, so nearly every message is a run of its own, with its own difference.

## Wrong guesses

| Guess | Trial | Result |
|---|---|---|
| Grants, or missed bases, keep a stalled agent behind | 250 simulated machines, and one with 35,000 messages a second and its real CPU time. We stopped its agent for 1 or 2 s | It recovered within 3 s, even when it was 87% busy before. An agent that is behind gets longer runs, which are cheaper |
| A queue that has spilled is then as slow as the disk | Six real machines, and a reader of 20,000 a second stopped for 2 s. Then the same with the disk held to 5 MiB a second | Both recovered within 2 s. The files stay in the page cache |

## The cause

The simulator's workers cost no CPU, so it could not show this. We put the busy worker and three others on a real one-core machine, and 3,996 senders on 200 agents elsewhere. Each called `tick` twice a second,
and the reader spent a fixed time on each of its 24,000 messages a second. At 28 µs, the agent took 42% of the core and the reader got 10 to 20%. The host withheld much of the rest.

That is receive livelock. The agent is never late, so it never saves anything. It takes each message in at full price and spills it, and the status of a message that is not soon confirmed costs more than a tally.
So it needs more CPU once the reader is behind than it did before, and the reader stays behind.

## The choice

A message for a reader that is behind gains nothing by arriving sooner. So a status can ask its sender to wait as long as the reader's oldest message has, up to 400 ms or 4 KiB. The reader never runs dry, since the request ends with its backlog.

At first only a later status ended the request. But a reader that has caught up answers by tallies, so a sender whose last status had asked it to gather waited for each run's tally from then on:
a p99 of 25 ms for 3, on a round trip of 20 ms. Now the request also ends when a run leaves a channel that has nothing unsettled.

| The same machines, in turn | Without: p99 by second | With | The agent's share of the core |
|---|---|---|---|
| 16 µs a message | Rose to 3.2 s; 1.9 s at the end | 0.2 to 0.8 s | 30%, then 25% |
| 20 µs | Rose to 3.8 s; 3.1 s at the end | Rose to 2.0 s; 0.7 s at the end | 26%, then 20% |

Each is one run of 18 s, without the first three seconds. In a scratch simulation that gave the reader what its agent left (as `return_costs --read-us` now does), the agent went from about 53% to 40%. A backlog that grew by 0.2 s a second then drained, and one that grew by 0.4 grew by 0.25.
So this ends the livelock, but a reader that needs more than the machine has still falls behind. It has not been run on 1,000 machines.

| Not chosen | Why |
|---|---|
| The agent at nice 0 | One run at 28 µs was no better, and every message that the machine relays would wait longer |
| Withholding grants | Such channels need none. Giving each an account would add a question and a status to every run |
| Gathering on any machine | With CPU to spare it saves nothing that is needed, and knowledge would arrive later |
| Letting the sender decide, by its unconfirmed messages | A reader that confirms in batches is not behind |
| Longer than 400 ms | A sender whose only receiver gathers would count as unheard |
