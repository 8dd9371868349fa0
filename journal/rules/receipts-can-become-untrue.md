# A receipt can become untrue

A receipt was believed for 5 s, or 14 s, whatever its giver had lost or dropped since.

- A machine counts its **setbacks**: copies that it has lost or cannot read. Its question for debts carries that count, and a change voids its receipts.
- The receipt of a machine that is not meant to keep a version is forgotten at once, since such a machine drops it without a word.
- A stopping agent counts only receipts that it asked for after it began to stop.
- A machine that catches up is owed every version from before its loss that lacks its three copies, wherever those belong now. A receipt counts there only for what was the newest version when it first asked, or a later one. The same holds, from the change of file, before a retired machine is accounted for.

**Cost.** A stop takes a round trip more. While workers publish, catching up takes about a second longer.
