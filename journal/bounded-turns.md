# A turn's work on messages takes bounded time

Nobody hears an agent during a turn, and a turn took all the work that had come. [A limit](bugs/fixed/long-turns-fail-messages.md) began only after one had lasted 0.6 s. So an agent that was swamped at once failed messages, and the limit itself could [keep one slow](small-cures.md).

**Arrivals, writing and taking each get a slice of every turn, by the clock. What has no time waits where it is.** `common/turn.hpp` has the priorities. `TurnLimit` and the trimming of pieces are gone, and nothing changes on the wire.

| What is left | Waits |
|---|---|
| A message that was not taken | In its worker's ring. Workers take turns, 256 messages at a time |
| One that was not written | On its machine's list. The next turn begins with the next session, and takes only one batch of new ones |
| A segment | In a backlog, where sources take turns by bytes. It has a sixteenth of the memory that the plan leaves over, and drops what does not fit |
| All that a source has beyond three turns' work | At that source, by the allowance that every acknowledgement already had. A sender now also writes no more than twice that into its small lane |

## What each step gave

The simulated case is `ChannelsWithinAMachineGetAsMuchOfItsAgentAsOthers`: 64 senders flood an agent that has a tenth of a core. The real one is that of [the small cures](small-cures.md#each-alone), with one run for each step.

| Step | Simulated: least share, of the mean | Segments dropped | Longest turn, ms | Real: thousands a second | Usable polls, % | Bases missed a second | Recovery, s |
|---|---|---|---|---|---|---|---|
| The small cures | Passes | | | 4.0, 4.3 | 98, 98 | 1,951, 2,448 | 4.5, 3 |
| Slices, and one queue of arrivals | 0.31 | 43 | 79 | | | | |
| Sources take turns in it | 0.44 | 48 | 70 | 10.4 | 100 | 1,848 | 3 |
| The same with eight times the memory | 0.42 | 0 | 69 | | | | |
| The allowance | 0.63 | 0 | 54 | 10.5 | 100 | 438 | 3 |
| As landed, while the host's other cores were all building | | | | 6.6 | 99 | 410 | 4 |

A message costs 19,738 instructions with this, the seam and the tracing, for 19,043 at 3cb2bf44.

**Two guesses were wrong.** Marking late arrivals as a queueing link was to be enough, but it acts once a round trip, and that was then over a second. Shares followed whichever windows had grown first. Drops then looked like the cause, and more memory showed that they were not: the queue was too long.

`AnAgentThatIsSwampedAllAtOnceFailsNothing` now passes. Its longest turn is 0.9 s, since one message there takes 90 ms.

## On 65 real machines

Untrained builds ran in turn, three times each, on noisy hosts.

| | 3cb2bf44 | The small cures | Bounded turns |
|---|---|---|---|
| Four times the job: thousands refused | 36, 82, 53 | 86, 0, 24 | **0, 0, 0** |
| p99, s | 10.1, 9.2, 8.4 | 10.1, 4.7, 8.2 | 8.6, 5.3, 6.9 |
| The job: p50, ms | 7.6, 6.5, 6.1 | 7.7, 7.8, 6.5 | 10.6, 7.1, 7.3 |
| p99, ms | 18.6, 16.8, 18.8 | 20.8, 32.5, 16.4 | 126, 24.9, 20.9 |
| The agent's µs a message | 18.1, 16.8, 16.6 | 18.5, 17.9, 17.3 | 20.1, 17.4, 18.0 |

**At the job's load it never won**, and three runs cannot tell that from noise. A turn whose slices all have time does what it did before. But a slice also ends when the host takes the core for 12 ms, and what is then written between slots waits for the next. That is the suspect if the difference is real. Both later builds also trace a sample of messages.

## What is not done

- Relaying takes what it needs. [The services have shares](shares-for-services.md). A piece of work is a whole run or segment.
- Urgent messages and outcomes wait in the backlog behind their own machine's other segments.
- A machine with no memory to spare has only the batch of 256 KiB. It sets no allowance, and drops what is beyond that.
- The allowance is the same for every source, and at least 4 KiB. Large records and the bulk lane are written without regard to it.
- A reader that is short of CPU does not yet set its senders' pace, and no other limiter has been deleted.
- A sixth of the simulator's seeds give each slice time for one piece of work.

Next, in order: settle the job's load on real machines with more runs; profile an agent of 128 workers, and give the services slices; then a credit for each source that urgent runs pass. The allowance may be enough for that, with no new field.

[Credit](credit.md) has since replaced the allowance here, and [urgent messages](express-lane.md) have a lane.

## The seam

Channels called holders, rows and liveness directly. They now read `Destinations` and tell `MessageEvents`, and `Messages` owns them. Eight seeds gave the same trace before and after.
Calls are made at once, in place of a list of events that is drained later: a nomination must follow its run in the lane, and a list would have had to be drained after every run anyway. `Resident` still stores the services' fields, and decoding can still grow their tables.
