# After a power loss and a later recovery, a returning machine with the only copy exits with 8, and its advice loses that state

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Promises: that a machine which returns after a recovery brings back its saved state
- Test: none yet
- Cost: none

## How it shows

Among nine machines, a worker that has moved once saves. All lose power, and all but its home come back. Later three witnesses and the set's other members die. The operator recovers, and fails the worker over. Its old home returns with the only copy, and exits with 8. The log advises moving the state folder aside, after which a fetch gives a sure `empty`. No disk was rolled back or emptied.

0b717b7d gives the state.

## Cause

By reading, `may_have_branched` in src/protocol/state/strange_copies.cpp takes any seam after the disk's last entry for a branch, in a lineage that a recovery has ended. Every power loss of all leaves one. `may_be_twin` does not ask whether the disk's own record has the copy's stay.
