# Review of saved state

By the fixer of saved state (a model), who wrote none of this, against 0127566e.

| What | Verdict |
|---|---|
| Promise 8, docs/reference/state.md, and its limits in faults.md | No weaker. The limits moved to faults.md, and that of small fleets is narrower. faults.md still warned of [a bug that is fixed](../bugs/fixed/swapped-out-machine-with-old-files.md), and no longer does |
| checks/saved_states.cpp, checks/states.cpp | Stricter: `dropped state` is new, and one excuse is gone |
| The operator of `--churn` | It also writes off a dead member that a set needs, which [is right](../bugs/dead-member-holds-up-booted-set.md), and only then |
| Two cuts in leavers_test.cpp, pinned to "does not save" | Right. The set of w9 is m9, m7 and m5, so two members stay with the witnesses. At 0127566e either result passed. But then neither test has a save behind its cut, so `ASetThatGoesTogetherLeavesNoSaveDenied` now does |
| One in agreed_machines_test.cpp | Right. The set of w0 has the absent m6, and its other members have booted. The test now also demands that obstacle and that name |
| 20cbb06a | It tightens: lost disks are forgotten once repaired, old advice no longer counts, a retired agent may stop for only two reasons, and pieces get smaller. One ground for a recovery is new, for a joinable fleet of one or two whose agent asks for it. That is the manual's step |
| [small-file-denies-saved-state](../bugs/small-file-denies-saved-state.md), with a backup | The argument holds. File, disk and silence are those of a small fleet's ordinary boot, where the whole set answers, and S5 demands a sure fetch. S2 names the exception |

All 22 scripts of the known bugs of saved state held on 6f025c17 with the fix of [recovery-outlived-by-first-set](../bugs/fixed/recovery-outlived-by-first-set.md).

## State across changes of id

`RecoveringAtRandom` recovers from a stale record amid joins, moves, retirements and crashes. Every 50 ms it looks on the disks for the bytes of each saved version, and at the end fetches it by name on every machine. Seeds 1 to 300 passed, with 587 changes of id.
Its six fixed seeds all fail if the store frees what it should set aside, and if it gives a copy to whoever has the id. It loses no disk, adds no machine and writes none off. `hearsay-sim` itself still goes by id.

## Saves and sure fetches

The testers' two kits of churn, with three founders, seeds 401 and 402, and a minute of faults each. The two builds ran at the same time on a crowded host, so the counts are rough. Neither broke a rule. [An earlier, longer run](../checking-the-fixes.md#what-the-testers-ran) agrees.

| Kit | Build | Saves | Waits of 1 s that ran out | Sure fetches | Unsure |
|---|---|---|---|---|---|
| Bad disks | 0127566e | 12,015 | 140 | 21,177 | 2,026 |
| | With the last fixes of saved state | 14,343 | 136 | 20,476 | 41 |
| Power losses | 0127566e | 22,198 | 85 | 20,042 | 981 |
| | With the last fixes of saved state | 24,466 | 28 | 21,824 | 5 |

On that build, 42 of 43 scripts of recoveries and saved state held. That of [added-worker-fetches-strangers-old-state](../bugs/fixed/added-worker-fetches-strangers-old-state.md) stops in its set-up, since the edit that it needs is now refused.
