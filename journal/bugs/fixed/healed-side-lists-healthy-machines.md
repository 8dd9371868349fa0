# Just after a cut ends, a reliable `silent` lists healthy machines

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Test: `OnEvidence.ALesserSideListsNobodyReliablyWhileACutHeals`
- Cost: a side is reliable a moment later after a cut

## How it showed

Promise (1, A1; concepts.md: reliable means on the majority side "and up to date", so act on it): an answer about silence or
holders is right, or not reliable.

Steps: 27 machines in three zones, one worker each, default settings. One zone is 10 ms from the other two. It is cut off for
1 to 2 s, up to 20 times. An observer in that zone asks silent(1 s) every millisecond, and one on the greater side is the witness.

Seen: after most of the cuts have ENDED, the zone's answers turn reliable 10 to 180 ms before it has caught up. They list up to
13 machines of the greater side, which were healthy and in touch with the majority throughout, as machine_unheard. `freshest`
leaves those workers out too, and so reliably names an older holder, reader or keeper, or none. It also happens to a lone machine.

## Cause

Roster::tick in src/protocol/liveness/roster.cpp is reliable as soon as it hears a majority. An agent that comes
back from a stall or a restart waits for the rest (note_gap, review_gap), but one that comes back from a minority does not.
Machines whose rolls are unchanged are heard at the first beat, and the others only once their rolls have been asked for and come.

## Fix

[The rule of evidence](../../evidence.md): a machine whose neighbours are heard again, and do not miss it, is in doubt until its own roll has come. So `silent` and `freshest` are `awaited` until then.
