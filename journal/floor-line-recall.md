# A floor, a line and a recall

## The problem

Testers found a dozen ways to starve or deadlock something that is bounded and shared. Each sound pool had a floor or a line, and a way to take back. Each broken one lacked one of those.

The simulator missed those of contacts because none of its seeds had a pool that could fill.

## The mechanism

[`Pool`](../src/base/pool.hpp) counts what each kind of user holds, keeps a line for each, and says when to recall.

- **It keeps nothing for a holder.** The design had a ticket for each, with callbacks. A port has thousands of holders, and takes one on the message path, so they keep their own note.
- **A place has no time.** A line of 8,000 senders must fit in the few bytes an id that the plan has left. The pool notes how many were in line at one moment, and recalls if they have not all been served a lease later.
- **It cannot make a holding recallable.** Its user does that.

## Contacts, its first user

- Incoming and outgoing channels are two kinds, with an eighth of the pool each. A contact that serves both counts twice. Counting it once would let outgoing channels inherit the incoming floor.
- The capacity is what is allocated, and not what the pool might grow to. Another port may take that first.
- A sender that is served is called back. Before, it found out by asking, a second or more later.
- A recall turns a holder's new runs away until it has drained. That wastes them, so it begins only when a line has stood for half a second.
- A reader may confirm only at the end of a batch, and a holder that was stopped halfway would then never drain. So a recall is lifted for the last quarter of each doubling of its age.
- A channel that only waits holds nothing, so its contact can be folded while it is open.

## The check `passed over`

`PoolsAtRandom` shrinks the pools, and runs users that never stop, one that is stopped, and a modest one of each kind. Each modest one must be served within 30 s. Over 80 seeds the longest wait was 22 s. It goes by time and not by grants, since a user that bypasses `Pool` has no place to count from.

It failed on every seed before these changes, and found one more fault after them. A port has records for only so many open channels, and busy ones never closed. The parked messages are now a line with a recall too.

The whole simulator was run on 100 seeds with pools of 6. No message was lost, repeated or wrongly reported, but 21 seeds missed bounds on time or on reliable answers, which such pools cannot keep. So its own seeds still have no small pools.

## Wrong guesses

- That folding channels which only wait would free the contacts of dead receivers. Their failures kept coming, and each kept the contact until the worker had read it. Failing now counts as a turn too.
- That a recall could end once the waiters who were watched had been served. The first of those is often alone, and those behind it had waited as long.
- That a recall always helps. While a worker makes no calls no contact can be freed, so it only stopped the holders too. It is then lifted.
- That a floor could be allocated beyond the plan where the last agent had left none. Each such step raised the capacity, and with it the next step.
