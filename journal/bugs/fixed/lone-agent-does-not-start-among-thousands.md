# Among 5,000 scripted machines, an agent's start was never recorded

- Rank: 2
- State: fixed
- Found by: the project's benchmark
- Promises: a booting machine starts
- Test: `hearsay-lone-agent --machines 5000 --rate 10 --silence 600`. It takes 20 s of CPU, so the suite lacks it
- Cost: none

## How it showed

`hearsay-lone-agent` failed at its start in 3 of 3 runs, on a host with a load of about 100, and ran among 500.

## Cause

The benchmark's script, and not the agent. Its neighbours closed their errands before a record of 2.2 MB had crossed, and the next errand began again. Real agents keep such a link open.

## Fix

The script now sends and takes those pieces by the agent's own code. Without that, the command failed after a minute, and started among 2,000 machines. With it, the start took 1.6 s and every check passed.

With script and agent both stopped three times for 2 s, at 200 messages a second from each worker, no message was missing. So [that fix](../../one-agent-among-scripted-machines.md#a-loss-that-was-the-scripts) holds at this size. The run did report 1.7% of its segments as not relayed. Relays may drop segments, and this was not traced.
