# Why messages are slow

With a p99 of 800 ms, `why` and `health` reported nothing wrong. They knew only of what had stopped: queues a second behind, and stuck channels.

## What to time

| Option | Verdict |
|---|---|
| Every message, with its send time on the wire | Not built: bytes and a histogram update for each message, and it would give no cause |
| At the sender, until the message is accepted or confirmed | Not built. A status may wait for a frame that is going its way, and a confirmation for the handler, so it times the wrong thing |
| A histogram for each stage | Not built. Quantiles of stages do not add up to the one figure that matters |
| A sample, followed by a record of its own | Chosen. A message that is not picked costs nothing: the count of messages taken in a turn is compared with a countdown |

The record follows the message in its own lane, so it arrives with it and needs no field in a run. The receiver places the sender's instant
with the offsets that bulletins already give, so the time on the way errs long, like every other age.

One sample in a fixed number is too few for a quiet machine or too many for a busy one, and one a tick would stand for a burst and a single message alike.
So the stride grows with each sample and shrinks with each tick, and a sample weighs its stride. When 64 are under way, two are merged at random by
weight: dropping the oldest would drop the slow ones. In the simulator, with clocks hours apart, the estimated share within 500 ms is within 0.15 of
the true one under each staged cause.

The sampler's and the meter's own functions take 0.07% of the CPU in a profile of `whole_job --machines 27 --workers 864`, which includes the workers.
That leaves out the two checks that are inlined in `Exchange`.

## Naming the cause

A sender sees only that its lane has no room, whether the way is full or the agent at its end is not running. So the receiver, which knows when it
did not run, takes that time back from the window and the route.

The first version took "room" from the channel's obstacle. A reader that frees one place at a time resets that with every message, so a full queue
was blamed on the window. Asking only whether the next message fits the grant then blamed room for a throttled link, where an ample grant is all in flight. So it is room only
if nothing is in flight, or the grant is less than a channel may send without one.

A starved relay shows as "route" for the messages that it passes on, and by name for its own.

## When to say so

Any slow sample would make `health` fail after each restart, so a cause is listed only once it has three samples over two seconds and 1% of the messages. 250 ms is
above the p99 of a calm fleet of 4,000 workers. Findings ride in the health reports of workers, at most three a machine beside those of single receivers, so a
fleet that is slow everywhere does not add a report for every worker.
