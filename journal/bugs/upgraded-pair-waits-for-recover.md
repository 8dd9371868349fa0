# After the changelog's steps, a preview fleet of one listed and one joined machine does not serve until `fleet recover`

- Rank: 2
- State: impossible
- Found by: an independent tester (a model), whose part was joins, leaves and edits
- Promises: see below
- Test: tests/bugs/upgraded-pair-waits-for-recover.sh, expected to fail. `ExpectedToFail_IsNotSureWithItsBackupsAndAFileThatIsNotJoinable` shows what the wait prevents
- Cost: none

## How it showed, and its cause

**Part** The record, or the changelog. **New since 0127566e,** which boots such a fleet by itself.

**Takes** Plain use: under the preview, `init` one machine and join a second. Then upgrade. The script needs `PREV_PREFIX`.

**Promise** CHANGELOG.md, "Upgrading from the preview": steps 5 to 8 are all that it takes. joining.md gives this price for joinable fleets of two, but neither the steps nor their tables do.

**Seen** On aea62119, with both agents running, no worker saves or joins, and `fetch` exits with 4. 4 of 4. `hearsay fleet recover` ends it, with the state whole. The control, which starts the preview again, passes 2 of 2.

**Cause** (read) Intended: `Keeper::doubts_fleets_size`, since removing every run folder is a boot of all.

**The finder's idea for a fix** Add a row to the changelog: "Have two machines, of which one joined: run `hearsay fleet recover` after the upgrade, and whenever both have booted". The script judges the present steps, so add that step to it then. Also, "Upgrading from the preview" (line 161) stands under the heading "Upgrading to 0.4.0", after "From 0.1".

## Why no fix exists

Such a pair can grow with no file changed. Two backups from before that, behind a cut, have the files, disks and silence of an ordinary boot. The test stages that: with the wait they confirm nothing, and without it they confirm a record that lacks three machines. That their record has the preview's format proves nothing, since a backup's has too.

The changelog gives the step. `joinable = false` in both files spares it, as the operator's word that the pair stays one.
