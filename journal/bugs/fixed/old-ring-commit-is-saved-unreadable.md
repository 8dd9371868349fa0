# After a move away and back, `wait_for_copies` can succeed for a commit that nobody can read

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `TwoHistories.*` and `MovedBackLog.*` in tests/sim/log_histories_test.cpp
- Cost: a write into a gap reads one or two pages first. An append reads none

## How it showed

After an agent's restart, a worker was moved away and back, opened at once and rewrote its log. The operator retired the other of the two machines. `wait_for_copies` then succeeded, but no read of the log ever ended well.

## The cause

Two processes wrote one run ([the claim](moved-back-worker-gets-old-ring.md)). The first one's uncommitted pages were on the disk, and no longer counted. The gate filled a gap with them, and a write was checked only against the page below it, and only if that sum was in memory. Other members refuse such a head, but a set of one has none.

## The fix

Neighbouring pages that count are of one history. `LogStore` checks a write against the pages that count at both of its ends, reading them back if need be, and against the last sum of any damaged head that it mends. The gate already checked each run's last page, so that now vouches for the whole chain.

A read or scrub that finds two counted pages which do not fit takes the lower for damaged. So a head that 0b717b7d admitted over two histories stops counting as a copy.

| Option | Verdict |
|---|---|
| Check in the gate | A stored head that is mended counts again without passing the gate |
| Read the whole log before each head | A save would cost the log's size |
