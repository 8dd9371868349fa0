# A forked child crashes when it destroys a handle at which threads were waiting

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise C7 (worker.hpp, "Fork"): "The child may destroy the handle or open another worker."

Steps: eight threads of a process wait in `request` on one worker, and its main thread forks. The child does a job on a thread of its own,
and then destroys the handle that it inherited, as leaving its scope or `main` does. It must exit with 0. It dies of SIGSEGV.
3cb2bf44 passes. CONTROL=1 has only one thread waiting.

## Cause

Cause (AddressSanitizer's trace agrees): src/client/waiters.hpp. `Waiters::followers_` is an intrusive tree whose nodes lie on the stacks of the waiting threads, and its
destructor (safe links) walks them and writes to each. `~SeatedWorker` returns early in a child, but its members are still destroyed.
There glibc gives the stacks of the threads that are gone to new threads, or unmaps them. So it can also corrupt a running thread's stack.
