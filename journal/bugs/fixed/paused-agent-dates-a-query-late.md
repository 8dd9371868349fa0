# What a query taught while its agent was paused is dated by the end of the pause

- Rank: 2
- State: fixed
- Found by: the simulator
- Promises: none
- Test: `Grounds.WhatAQueryTaughtWhileItsAgentWasPausedIsNotDatedByTheEndOfThat`
- Cost: that age can now be too long, by up to the pause

## How it showed

`unheard_for` was 0.44 s, where the truth was 0.84 s.

## Cause

An agent dates what its worker has learnt by when it notices, and the subject's machine allows 0.4 s for that. A pause can be longer.

## Fix

What it notices just after a pause is dated by the start of the pause.
