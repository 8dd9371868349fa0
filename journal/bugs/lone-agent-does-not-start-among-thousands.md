# Among 5,000 scripted machines, an agent's start was never recorded

- Rank: 2
- State: open
- Found by: the project's benchmark
- Promises: a booting machine starts
- Test: none
- Cost: none

## How it showed

`hearsay-lone-agent` failed at its start in 3 of 3 runs, on a host with a load of about 100, and ran among 500. It may be the load, the script or the record. So [the fix for its missing messages](../one-agent-among-scripted-machines.md#a-loss-that-was-the-scripts) is not confirmed at that size.
