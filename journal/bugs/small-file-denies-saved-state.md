# A cut-off machine that lost its disk denies saved state, if its file or folder says that the fleet is small or new

- Rank: 1
- State: open
- Found by: the author of the fix of [a lone founder](fixed/lone-founder-behind-a-cut.md) (a model)
- Promises: none: it is S2's exception
- Test: `test_a_small_file_and_an_empty_disk_found_a_fleet_only_by_the_operators_word` for the fixed half, and `ExpectedToFail_IsNotSureWithItsBackupsAndAFileThatIsNotJoinable`
- Cost: a fleet of one or two saves nothing until one `fleet recover`, if its first machine starts with an empty disk elsewhere than `init` ran

## How it would show

A fleet of one or two has grown. A founder is cut off, loses its disk, and boots with the file from before the growth, which is not joinable.

## Why the obvious fixes fail

With a backup from that time, it has the file, the disk and the silence of an ordinary boot of a fleet that never grew, which must answer.

## The empty disk is fixed

With an empty disk, they were those of a first start. A fleet of one or two is now founded only if its leader has evidence: the mark of `init`, a folder that has run before, a vote for the first entry, an edit that made the file so small while the agent ran, or `fleet recover`. Until then fetches are out of reach, and say why.

Only the record waits. Workers open and messages pass, so a program of 0.4.0 that saves no state still starts unattended. The price is that such a founder can open a worker that the grown fleet has moved, which stays the manual's limit.

The mark of a file that is not joinable now outlasts a boot, and `init` leaves it in any state folder of a fleet that is all on its host. Otherwise `init` and `up` would have needed the command too. An image of the disk with the mark on it is a backup like any other.

## A rule that is yet to be built

A [binding of the record to its folder](cloned-pair-runs-on.md) would show a restored folder, which should then wait for `fleet recover`. A disk that is rolled back in place would still not show.
