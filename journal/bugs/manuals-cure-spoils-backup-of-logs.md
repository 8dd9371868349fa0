# The manual's cure for a damaged backup leaves its logs unrestorable

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (operations.md, "Backups"): "A wrong checksum is still refused: delete that line, or that file and the manifest", and `--unchecked` then
takes what is there.

Steps: a backup folder has one log and one published state. Every disk is lost, and the state's file is damaged, so `restore` refuses the folder.
The operator does as the manual says. From then on neither `restore --unchecked` nor `log restore` takes the log, whose file is sound, and the only
copy of the manifest is gone. CONTROL=1 leaves the backup undamaged. A fix may change the manual instead: then change the step here to match.

## Cause

Cause (read): SavedReader::read_folder and read_saved_log (cli/saved_states.cpp) need the manifest for any log, even with `--unchecked`.
