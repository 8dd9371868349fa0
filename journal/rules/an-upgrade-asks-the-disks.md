# An upgrade asks the disks, and not only the file

## The problem

Copies of 0.4.0 name no owner. The first entry scattered the sets only if a founder had an old folder, and only for the workers of its file. Every other worker began with "no state", and its copies were deleted.

## The rule

- The three oldest machines vote on the first entry. Ids only rise, so if there was an earlier fleet and at most two disks are lost, one of them has its folder.
- Each machine tells, by `Settle`, the ids of the ownerless copies that the record overlooks. Joiners skip those ids. A file's worker that gets one starts scattered, as does any while a listed machine has yet to tell.
- Such a set waits only for the machines that told of copies or have yet to tell, once the upgrade's own sets are made.
- Such a report in a fleet that was taken for new makes it an upgraded one.
- An earlier release refuses the folder, so it cannot save behind the record's back.

## Options that lost

| Option | Why |
|---|---|
| Scatter at every founding that lacks the mark of `init` | Each first save of a new fleet would read every machine, and wait for any that is late |
| Scatter every worker that a file ever adds | One dead machine would block first saves for ever |
| Let the keepers report, and no more | The wrong `empty` comes first |

The simulator has no folders of earlier releases. tests/cli/test_record_past.py runs on real ones.
