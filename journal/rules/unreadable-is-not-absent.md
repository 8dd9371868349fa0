# What cannot be read is neither a copy nor an absence

"All answered, so there is none" holds only if no answer forgets. An I/O error may be shared by every keeper, and may pass. So it never frees a block: only a wrong checksum does.

- A version can be **missing**: a stamp without bytes. It gives no receipt, is sighted as not synced, and is answered as `newer`. Its blocks stay, and are read again. A copy from another machine ends that too.
- The scan keeps what it could not read, and every piece that those blocks might make whole. The machine works meanwhile, but counts as away in surveys, until it has read them or has caught up all the same.
- A version that three other disks have, while this disk fails, becomes missing too, and frees its memory.

An unreadable version does not make its machine catch up, since nothing is forgotten. Otherwise one shared error, with a fourth machine away, would leave three that could never do so.

We thought of taking a block for lost once it has failed for some time beside readable ones. That is a guess, and with two disks really lost it would give a false `empty`.

**Cost.** A sector that stays bad gives `out_of_reach` where nothing else can make up for it: in a fleet of one or after a power loss of all machines. The log says so, and removing that `copies` file gives the disk up.
