# The advised cure for a damaged page erases later commits

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (symptoms.md, `log_damaged`; the agent's log): "put that file back from a backup of any machine's state folder" cures a damaged log.

Steps: a fleet of one saves a record, its state folder is backed up, and it saves another. One bit of the first page flips. The agent names the
file, and the operator copies it from the backup. Until then every page of the log still existed. Now the second commit's pages are gone for good,
and the log is still unreadable. Three machines that each follow their own log's line would do the same. CONTROL=1 backs up after the second save.
A fix may change the advice instead: then change the step here to match.

## Cause

Cause (read): a file of pages grows to 16 MiB, so the last of each run is shorter in a backup. LogGate::on_not_got's advice replaces it whole.
