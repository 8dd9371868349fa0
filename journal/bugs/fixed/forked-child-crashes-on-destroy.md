# A forked child crashes when it destroys a handle at which threads were waiting

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `Waiting.AForkedChildTouchesNoWaitersStack`
- Cost: A child that destroys an inherited worker keeps its heap, which it shares with the parent until that writes to it

## How it showed

Promise C7 (worker.hpp, "Fork"): "The child may destroy the handle or open another worker."

Steps: eight threads of a process wait in `request` on one worker, and its main thread forks. The child does a job on a thread of its own, and then destroys the handle that it inherited, as leaving its scope or `main` does. It must exit with 0. It dies of SIGSEGV. 3cb2bf44 passes.

## Cause

`Waiters` is a tree whose nodes lie on the stacks of the waiting threads, and its destructor wrote to each. `~SeatedWorker` returned early in a child, but its members were still destroyed.

## Fix

A child runs no destructor of the worker at all: its `operator delete` is a destroying one. Emptying the tree alone would not do, since a thread may have been changing any member at the fork. The child has neither the descriptors nor the mappings.

Each test that is named above was seen to fail on 0b717b7d.
