# Work that finishes a save has room of its own

Each agent filled its store with the saves that it began, and so refused those that it had to finish for others: a cycle of waits.

- Versions from mailboxes and from peers each have half of what the index leaves, and always one version.
- Each half is given out in order of asking. A copy that finds no room keeps its place, and its receipt waits for its turn, so it is sent again once.
- A machine that refuses a version stays out of its placement until it has it, so that the stand-in counts without a break. It is asked again with an offer, which carries no bytes, and ever more rarely.
- A disk counts as mended only once it has taken as many blocks as it refused. A full disk takes an empty write.

The review advised one timer for each machine. Once offers could be refused, a mark for each version was as cheap, and one version that is refused for good cannot then hold up the rest.

**Cost.** A mended disk is used again up to 5 s later.
