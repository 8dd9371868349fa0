# A message sent just after a hypervisor's pause counts that pause in `waited`

- Rank: 3
- State: impossible
- Found by: an independent tester (a model), with its record of clients' requests
- Promises: M24, A20
- Test: tests/bugs/send-after-pause-counts-it-as-wait.sh, expected to fail, which CI does not run
- Cost: none

## How it showed

After a pause and a restart of the agent, one `waited` was 4.8 s for a true 3.3 s. That run's record is gone, so its cause is inferred.

We staged a pause of 0.3 to 3 s on 100 simulated fleets of four, each with an agent's restart before, at or after the waking. Of 48,189 messages, 946 overstated their wait by over 0.15 s. Every one was sent by the paused machine after it woke, and before its agent had found the pause. An agent that is down stretches that window from a round trip to seconds.

## Why it stays

A machine learns only that its clock lost time between two words from its neighbours. Take a message that was sent in between. Whether the pause came before the send or after it, every clock and byte on every machine is the same, so `waited` is too. It is either too long in the first history, or too short in the second, where a message would also be handed over after it had expired. The manual states the safe choice. See [the first moments after a pause](pause-first-moments.md).
