# The manual's cure for a damaged backup leaves its logs unrestorable

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Test: `test_the_rest_of_a_damaged_backup_is_taken_only_when_asked_for`
- Cost: none

## How it showed

Promise (operations.md, "Backups"): "A wrong checksum is still refused: delete that line, or that file and the manifest", and `--unchecked` then takes what is there.

Steps: a backup folder has one log and one published state. Every disk is lost, and the state's file is damaged, so `restore` refuses the folder. The operator does as the manual says. From then on neither `restore --unchecked` nor `log restore` takes the log, whose file is sound, and the only copy of the manifest is gone.

## Cause

`restore` took no folder that lacked a file, so the manual said to delete the manifest too. But it took no log without the manifest.

## Fix

The manual now says to put a dot before the damaged file's name, which destroys nothing. `--unchecked` then takes the other files, and checks them all.

The first fix took any folder that lacked files, and logs with no manifest. A second reader saw that a log cut at a record's end was then restored in part, so both are refused as before.

Each test that is named above was seen to fail on 0b717b7d.
