# A witness's clone and a change of machines give both sides of a cut a majority, and one gives an old version as sure

- Rank: 1
- State: fixed
- Found by: the model that fixed saved state
- Promises: S3, S4
- Test: the first five in tests/sim/lookalikes_test.cpp, such as `LookalikesOfThree.AMachineAddedBehindACutGivesACloneNoMajority`
- Cost: While a file that changes machines or witnesses goes out, a witness that boots needs a majority of the witnesses without itself before it saves. Ten bytes in the incarnation record

## How it showed

It came from checking the proof of [never-started-machines-block-saving](../never-started-machines-block-saving.md), and was staged on the simulator's rig, not on the real programs. Of five machines, m0, m3 and m4 were cut off. On the other side m0 was replaced under its name, and two machines were added. The new m0 saved a version, and m3 gave the one before as sure. Retiring m4 did the same, and so did a growth before the cut that only the old m0 had missed.

## Cause

A clone saves once a majority of the machines knows of it, and its original vouches while it hears one. Those meet only under one file. [The witnesses join two files](../../rules/witnesses-join-files.md), but a cloned witness counts on both sides. The simulator never changed the file while a clone ran.

## Fix

Each agent has on its disk a digest of the machines and witnesses that the fleet last agreed on. A witness whose file differs from that, or lacks a machine that has run, is in doubt. It settles on its file by a survey that finds it everywhere, and is conclusive or has a majority of the witnesses without the asker.

- A boot is known only once most witnesses have it. Unless all of those are settled on its file, the machine does not count itself.
- A witness in doubt that needs itself for its majority does not vouch for its own workers. Fetches then take a survey, which is still sure with two machines away.

The simulator now adds machines on a clone's side of a cut. With the rule taken out, 1 of 300 seeds of three machines found the bug, which is too few for a planted bug.

**Not built:** never to count a witness for itself. It needs no memory, but with two witnesses down the third could not save after a reboot, in a fleet of any size.
**A wrong first try** settled only on a conclusive survey. Two added machines and one that is down never give one, so such a fleet stayed in doubt.

**Limit.** An empty disk takes its first file as settled. So the rule holds while one witness on the clone's side has kept its disk. See also [living-witnesses-given-up](living-witnesses-given-up.md).
