# The machines that were last agreed on count too

[The witnesses join two files](witnesses-join-files.md), but a cloned witness counts on both sides. Only the majority of the machines then parts the sides, and a side could make itself one by retiring the others or adding its own.

Ids only rise, so the **agreed machines** are those below a limit, less those whose retirement is accounted for. The limit is in the incarnation record. It only rises, and each answer to a survey or a notice passes it on, so an empty disk and a machine that was away both learn it.

- A survey is conclusive, a clone is ruled out, and a machine vouches for its own workers, only with most of the agreed machines as well as most of its file's.
- The limit rises to that of a file when a survey finds that file settled, with enough of the agreed machines proven.
- A machine that is written off still counts as missed, or one clone and one write-off would be too many. The rule gives way once all that are missed are written off.

## Boots

After a power loss no machine is proven, so no earlier set of witnesses can be outvoted. But vouching takes most of the agreed machines under any file. So a boot is also known once most witnesses have it, and the rest are too few to vouch even with the originals of two takers. A taker with another file counts among the rest, and one that is not agreed on counts for neither.

Among seven with two down, the rest would be four. So a machine that hears only four of seven does not vouch, unless one of the three is written off. Among five that would not help: three would still have a conclusive survey. So [five machines that lose power](../bugs/fixed/minority-of-witnesses-splits-fleet.md) need all to be back before they save, and six need five.
