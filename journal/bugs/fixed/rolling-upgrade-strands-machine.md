# The rolling upgrade of 0127566e's manual cuts a machine off, and it cannot go back

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the record
- Promises: V3, V5
- Test: `RecordFormat.TheFirstOpensAtALevelThatItsOwnReleaseIsRefusedAt`
- Cost: the whole fleet stops for this upgrade

## How it showed, and its cause

**Takes** Plain use: restart one agent of 0127566e, whose `--version` is 0.5.0, with this release, which says the same.

**Promise** V3, and docs/running.md: "From 0.5.0 on, take each release in turn, while the fleet runs ... To go back, restart an agent with the old release". V5: an agent that does not fit logs what to do. The wire may change, but the changelog has no step for 0127566e.

**Seen** The new agent takes over the old run folder, and both sides log "closed the link: it sent a malformed record" for ever. The old `hearsay fetch w0` there says "the fleet has no worker named w0". The old agent then exits with 3: "the incarnation record has format 3, and this version reads up to 2". 2 of 2. The control restarts the old release.

**Cause** (read) Neither the wire's nor shared memory's version was raised, so the new agent starts, and writes both files in their new formats at once.

## Fix

The wire is version 7, and shared memory has a new version too. So the new agent refuses the old run folder before it writes anything, and the old release can take it back. A record of format 1 opens at level 7. The finder's script holds. The test was not run without the fix.
