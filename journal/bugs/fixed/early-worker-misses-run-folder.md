# A C++ worker that starts before its agent waits in the wrong folder, and fails with `no_agent` while the agent runs

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was other systems' reports
- Promises: L4, C2, C3
- Test: `test_a_worker_with_no_fleet_finds_the_folder_that_a_later_agent_makes`
- Cost: none

## How it showed, and its cause

**Takes** Plain use: no fleet file, `--run-dir /run/hearsay` as joining.md advises, and a worker that starts first after a boot.

**Promise** L4: "Agents and workers may start in any order". C2: `open` waits 10 s for the agent. C3: a client finds the run folder by itself.

**Seen** With its agent up after 1 s, `open` fails with "no agent ... (looked in /dev/shm/hearsay)": 3 of 3. If /run/hearsay is there already, it opens: 2 of 2.

**Cause** (read) `admit` and `join_ahead` (src/client/admission.cpp) call `Finder::at` once, before they retry, and `run_dir_without_file` goes by what exists then.

**The finder's idea for a fix** Choose the folder at each try. Check observers and the commands too.

## Fix

A `Finder` with no fleet chooses the folder at each search, so observers are mended too.
