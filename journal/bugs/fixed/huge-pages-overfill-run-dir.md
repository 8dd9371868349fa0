# On a tmpfs with `huge=always`, the run folder takes over twice the space, and an agent does not start in `agent_memory`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), field
- Promises: R8
- Test: `test_a_run_folder_with_huge_pages_needs_no_more_room` in tests/cli/test_agent_process.py
- Cost: none. It needs Linux 5.14

## How it showed

On a tmpfs of `agent_memory` with `huge=always`, an agent with 28 workers ran out of room as it started.

## Cause

`fallocate` rounds each stretch of a sparse file up to 2 MiB there.

## Fix

Mappings ask for small pages. Only a fault heeds that, so on such a tmpfs `Mapping::allocate` uses `MADV_POPULATE_WRITE`, which fails cleanly when there is no room. The test fails on 0.3.0 and passes now, and the script and its control hold.
