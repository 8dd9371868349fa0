# For seconds after a machine dies, a reliable answer can say that nobody holds its workers

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Test: `LateProof.NobodyIsNotTheAnswerByACanvassFromBeforeTheSubjectWasLost`
- Cost: such an answer is `awaited` until a deputy has asked

## How it showed

Promise (1, A1, A5): an answer about holders is right or not reliable, and lacks nothing that was known or read 2 s before its
feed_age. An empty answer has no feed_age by which to admit more.

Steps: three machines. The file gives m1 and m2 1,000 workers each, and nine workers run. m2 is 30 ms from the others. An observer on m1
polls freshest_all, as a dashboard does. Eight workers on m2 send their first messages. One on m0 reads them, and m2's agent is killed
at that moment. The observer goes on asking who holds the senders. It needs 7 GB of /dev/shm.

Seen: for about 6 s, the answer is reliable and names no holder and no reader. A coordinator would conclude that nothing had left.

## Cause

Judge::prove_none_above in src/client/freshest.cpp accepts any canvass that is still `good_until`, also one from before the
subject's last sign of life. canvass_lasts in src/protocol/holders/clerk_proofs.cpp makes that three cycles of the clerk's budget, here
over 20 s. So the answer is wrong until a deputy has got round to this subject, and one with 1,000 workers of its own asks about
16 at a time (Clerk::most_canvassed). With 200 workers a machine that took 0.25 s.

## Fix

Once the subject's machine has been unheard for a second, an empty answer needs a canvass from after the subject's last sign of life. The simulator's fleets are too small for a canvass to last longer than the 2 s that it allows.
