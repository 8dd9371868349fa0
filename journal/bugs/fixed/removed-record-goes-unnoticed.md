# In a calm fleet a removed `record` is never noticed or made again, so such losses add up unseen, and the next boot deletes saved state

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was disks and power loss
- Promises: R25, R23
- Test: `test_an_idle_agent_replaces_a_record_that_is_removed_or_overwritten` in tests/cli/test_record_past.py
- Cost: one `stat` every 2 s, and up to 200 ms of a stop

## How it showed, and its cause

**Takes** A rare combination, or a cleaner of old files: `record` is the one that a calm fleet never touches.

**Promise** R25: "A missing, broken or foreign `record` is got from a neighbour". docs/internals/formats/record.md: if it "is removed or changed in size while in use", the agent warns and writes it anew. R23.

**Seen** With 8 s between the removals, no agent warns, saves succeed, and `--safe-to-stop` says yes on all. After an orderly stop and a boot the fleet is founded again, and the joined worker's state is dropped from all three disks: 2 of 2 runs. The control: 0 of 1.

**Cause** (read; it predicted the run) Only `RecordDisk::append` looks at the file, and `RecordFile::update` writes only for a new entry or vote. `copies` is looked at every second. Damage inside `record` is not found even by appends, and `load_record_file` then takes it for a torn end, with no warning.

## Fix

An idle agent compares the file's inode, size and time of change with what it left, every 2 s and as it stops, and writes it anew if they differ. A stopping agent also writes the entries that were waiting. The test failed without the fix, and the finder's script holds with it.

Damage beneath the file system changes none of those, and reading the file back would only read the cache. `incarnations` is not watched.
