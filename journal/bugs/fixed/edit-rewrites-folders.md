# A `hearsay fleet` edit can change `state_dir`, `run_dir` or `key_file`, and `--after` passes it

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: F11, S3
- Test: `test_a_file_that_is_written_afresh_keeps_its_paths` in tests/cli/test_edits.py, and `test_a_folder_that_is_the_same_only_from_here_has_changed`
- Cost: `--after` refuses a folder that changes between relative and absolute, even where the agents would see no change

## How it showed

An edit that wrote the file afresh turned an absolute `state_dir` into a relative one. `--after` passed it, running agents refused it, and after a restart they used an empty folder.

## Cause

The writer guessed each path's form from where the file lay, and `--after` compared the two files only as seen from that one folder.

## Fix

Edits keep the text, as in [init-makes-state-dir-relative](init-makes-state-dir-relative.md). `check_next_step`, which edits and `--after` share, requires the folders to be the same from any folder. It also refuses a change of more than one witness. The test fails on 0.3.0 and passes now, and the script and its control hold.
