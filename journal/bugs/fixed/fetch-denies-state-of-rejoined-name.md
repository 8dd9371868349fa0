# `fetch NAME` denied the state of a name that had joined again

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: S2, L11
- Test: `test_a_fetch_goes_by_the_present_worker_of_a_name`
- Cost: an unknown name gives exit code 4, not 2, without most witnesses

## How it showed

While the asking machine was off, a worker retired, joined again and saved. A fetch that began at the boot exited with 1.

## Cause

The name became an id by stale names, and the fetch was then sure about the retired id.

## Fix

A fetch whose worker turns out to have retired fails with `unknown_worker`, in every language, as one that began a moment later would. The command then looks the name up again. [Names are confirmed](../../rules/names-are-confirmed.md) before it says that there is none.
