# The founder of a preview fleet that grew from one machine denied saved state after losing its disk

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: S1, S2
- Test: `test_a_small_file_and_an_empty_disk_found_a_fleet_only_by_the_operators_word`
- Cost: none

## How it showed, and its cause

Under the preview, three machines joined a file of one. That file is not joinable now. After the upgrade and a power loss, its machine came back first with a new disk, and said `empty`: 3 of 3.

## Fix

[An empty disk no longer founds a small fleet](../small-file-denies-saved-state.md). A backup from before the joins still can pass for the fleet, so an agent whose small file lacks a machine now warns, and the upgrade's steps ask for `joinable = true`.
