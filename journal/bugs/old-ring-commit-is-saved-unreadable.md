# After a move away and back, `wait_for_copies` can succeed for a commit that nobody can read

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (docs/promises.md 8): a commit for which `wait_for_copies` has succeeded can be read whole.

Steps: two machines. A worker has appended since its last commit, and its agent restarts. It is moved away and back with `--force`, opens again at
once, and rewrites its log. That commit waits, and the error blames the machines' links and disks. The operator retires the other machine.
`wait_for_copies` now succeeds, but no read of the log ever ends well: the commit is half the first process's pages. The commit before it is
dropped, as after any rewrite. No disk was harmed. CONTROL=1 waits a second before the second process opens.

## Cause

Cause (read): RingClaim keeps 47 low bits of an incarnation, so the second process takes the first one's ring and run. LogGate mends a gap from its own
disk and checks only the lower end, so it admits a head over two histories. Only other members' pulls refuse such a head, and a set of one has none.
