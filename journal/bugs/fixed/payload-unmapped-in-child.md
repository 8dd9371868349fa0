# C and C++: a forked child that reads the payload in hand dies of SIGSEGV

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: none (C6 and C13 were silent)
- Test: `Forking.LeavesAPayloadToTheParentAndItsCopyToTheChild` holds the code to the sentence that is the fix
- Cost: none

## How it showed

A server forked a child for each message, and the child died of SIGSEGV on the payload's first byte.

## Cause

The mailbox is mapped with `MADV_DONTFORK`, so that a child never keeps the parent's name in use. A payload points into
it, and the parent's next receive would end its life anyway.

## Fix

No promise covered this. worker.hpp, hearsay.h and the manual now say to copy a payload before a fork. The script, which
looks for that sentence, and its control hold.
