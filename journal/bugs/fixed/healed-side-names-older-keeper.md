# Just after a cut ends, a reliable `freshest` names an older keeper

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Test: `OnEvidence.ALesserSideListsNobodyReliablyWhileACutHeals`
- Cost: a side is reliable a moment later after a cut

## How it showed

Promise (1, A1, A6): an answer about holders is right or not reliable. `freshest` leaves out only keepers that are silent, restarted or
excluded, and `machines_behind` counts the machines that may have better ones.

Steps: 27 machines in three zones, one worker each, default settings. One zone is 10 ms from the other two. For each worker, one in
that zone holds an old event, and one on the greater side a newer. Then nothing changes any more. The zone is cut off for
0.8 to 1.2 s, up to 20 times. An observer in it calls freshest_all every millisecond. Only answers from after a cut's end are judged.

Seen: just after most cuts have ENDED, reliable answers about up to 11 subjects name the older keeper, with machines_behind 0. The best
one runs, has held its state for many seconds, and was in touch with the majority throughout. A restore would take the older state.

## Cause

Roster::tick in src/protocol/liveness/roster.cpp is reliable as soon as a majority is heard. Judge::is_running in
src/client/freshest.cpp takes the workers of machines whose rolls have yet to come for silent, and Gossip::count_feeds_behind leaves those out.

## Fix

[The rule of evidence](../../evidence.md): a machine whose neighbours are heard again, and do not miss it, is in doubt until its own roll has come. So `silent` and `freshest` are `awaited` until then.
