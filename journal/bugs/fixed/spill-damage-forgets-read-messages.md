# After damage to a spill, messages that the receiver had read, and then confirmed, ended `unknown`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), leads2
- Promises: M3, M14
- Test: `TroubledQueue.WhatWasReadBeforeTheDamageCanStillBeConfirmed` in tests/sim/queue_trouble_test.cpp
- Cost: the lost messages' outcomes wait behind those that are read and not yet confirmed

## How it showed

A receiver had read 100 messages when its spill files were lost. It confirmed them 3 s later, with success, and all were `unknown`.

## Cause

The agent ended the binding as an exit would.

## Fix

Damage no longer ends the queue's binding. Every channel is voided up to what it has accepted, as by a purge, so the lost letters are gaps. That removes the withdrawal of the ring, and the need for a new number, which a long cut could have used up.
Holding the old binding open until all was confirmed was not done: a receiver that confirms in batches would wait for messages that could not come. 
The price is that a reader which holds a message and never confirms it keeps that channel's sender from hearing of the loss, as it does of any later outcome. A test had demanded the opposite, and now confirms first. Other channels hear at once, which `VanishedSpill` tests.
The test failed before the fix. The script failed before, and holds now.
