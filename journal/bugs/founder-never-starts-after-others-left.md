# A fleet file's machine never starts again once the machines that it knows have left, though a healthy fleet dials it

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was the record and membership
- Promises: R22, R3
- Test: `test_an_empty_disk_listens_to_machines_that_its_file_lacks`, for the empty disk only
- Cost: none

## How it showed, and its cause

**Takes** Plain use: the other founders `leave`, and at any later time this one's disk is replaced. Or it keeps its disk, and is off while the rest is renewed (`KEEPS_DISK=1`).

**Promise** R22: "A disk is replaced by stopping the agent and starting it empty". R3: a booting machine needs a majority of the witnesses, and three of four run. docs/reference/joining.md: machines come and go "with no file edited or copied".

**Seen** After 40 s, "is waiting for witnesses: m1, m2", while the other three fetch surely: 3 of 3. If m2 stays, it starts: 2 of 2.

**Cause** (read) It dials only what its file or old record has. Those who dial it are closed in `Links::handle_hello` ("Whoever is dialled must have an era") before any record crosses. `Scout` covers only `--join`. This is most likely the untraced cause of journal/bugs/empty-disk-does-not-listen.md too, which admits only a missing view while most witnesses are off.

## Fix

124ef0a4 had fixed it for [an empty disk](empty-disk-does-not-listen.md). Now any agent that has been 3 s without an era takes a later record from whoever dials it. The finder's script holds both ways. The case that keeps its disk has no test.
