# A keeper that missed a rewrite gives an older commit as an incarnation's last

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (docs/promises.md 8; state.hpp: `FetchOptions::incarnation` gives "the last version of this incarnation"): a read that reaches its end is
no older than the last saved commit. It may find nothing for an incarnation from before a rewrite.

Steps: five machines. A worker saves "one", a machine that keeps its log goes off, and it saves "two" and "three". Its successor rewrites the log.
The machine returns. From then on `log read --incarnation` of the first incarnation gives "one" alone, and exits with 0, on every machine.
It must rejoin the replica set before it drops its copy. V=move (the default) moves the worker there, V=swap restarts another member's agent,
and V=power boots the whole fleet, which is a race. CONTROL=1 leaves that machine on.

## Cause

Cause (read): a rewrite drops earlier incarnations' heads only where it comes live from its writer (Store::is_outlived), and nothing notes that they
went. The returning disk gets it through Intake, not live, so it keeps its stale head. Lookups take that for the last, since no member has a later one.
