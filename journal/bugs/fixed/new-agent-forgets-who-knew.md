# A new agent forgets who knew an earlier incarnation, and answers about that one are not reliable

- Rank: 3
- State: fixed
- Found by: the simulator
- Test: seed 97 of `Simulator.PauseLookalikes`
- Cost: none

## How it showed

As `unreliable`, in a calm fleet. While its agent was down, a worker learnt by a query of a subject's next incarnation. The next agent took that in while it was still making the worker's `Resident`, and so found nobody to name for the stamp that was superseded.
It raised the floor instead, which is safe. But the floor stays, so any answer about that incarnation with a lower winner had a doubt for good.

## Fix

Such queries are taken in once every worker is listed. It must be every one: a place whose knower is not listed yet looks free, and would be taken with no floor raised.

The first guess was that only the doubt's name was wrong, `excluded` for `forgotten`. The check rightly refused that too.
