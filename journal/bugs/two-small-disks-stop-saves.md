# Two small disks copy a log in turn for ever, while a large one is never asked

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (docs/reference/operations.md): "Repair needs no operator. A machine is replaced in its replica sets when it is unheard for a second ... or has
a full or failing disk." docs/reference/logs.md: saves wait "while another machine copies it".

Steps: six machines on links of 200 Mbit/s, and a log of 150 MiB. Of the three machines outside its set, two have room for only 120 MiB of logs. The third
has plenty. One member loses power. The two copy the log in turn until they are full, delete it, and begin again. The third is never asked, and the
worker saves nothing. CONTROL=1 gives the second of the two a large disk, and the save takes about 13 s.

## Cause

Cause (read): Placement::pass_over rests a machine that refuses for 2 s at most (`refusal_rest`), as "a refusal comes at once". For a log it comes after
a long copy, so each has had its rest when the other refuses, and SetUpkeep::choose goes back to it. LogRemoval has freed its room meanwhile.
LogGate does not compare what a head lacks with the free room before it begins.
