# The stand-in: 8,000 workers on 125 real machines

## The questions

One host cannot run 8,000 workers, and [the scripted machines](one-agent-among-scripted-machines.md) give costs, but no waits. So:

1. With 64 workers on two cores whose time is partly stolen, what are the p99 and the agent's CPU against 0.4.0's?
2. Does the whole churn run at that size with no failed message, and what does it do to the p99?
3. Does the profile agree with that of one agent among scripted machines?
