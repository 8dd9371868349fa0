# For a round trip after a cut heals, a reliable `freshest` is seconds stale

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: K2, K16, B8
- Test: `ReliableHolders.NoneIsStaleJustAfterACutHeals`
- Cost: `freshest` is not reliable from when a machine is heard again, after 2 s or more, until its claims have come

## How it showed

A worker had read event 154 behind a cut. Once its machine was heard it was not silent, yet the answer named event 104. Only `machines_behind` showed it.

## Cause

[The wait for an unheard machine's claims](unheard-machine-hides-best-holder.md) ended with its first bulletin. The claims that were missed take a round trip more.

## Fix

The wait begins before that bulletin's signs of life are shown, and lasts until the machine's feeds are in time.

A machine that falls behind while it stays heard leaves answers reliable, and [shows in their `feed_age`](far-holder-passes-bound.md). To withhold every answer for one slow machine [was given up](../../certainty-for-each-entry.md).
