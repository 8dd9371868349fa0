# With a threshold of 500 ms, both sides of a cut are reliable for a moment, and list each other

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Test: `OnEvidence.ALesserSideNeverListsTheGreaterAtTheLeastThreshold`
- Cost: at a threshold of 500 ms, a loss is `awaited` until about 0.7 s

## How it showed

Promise (A22, A1; questions.md, "Coverage"): among three machines or more, at most one side of a partition is reliable, and
concepts.md says to act on a reliable answer. The manual supports thresholds from 500 ms.

Steps: five machines with silence_threshold = 500 ms and one idle worker each are cut three against two, three times.
An observer on each side asks silent(500 ms) every 2 ms.

Seen: for 0.2 to 0.3 s of every cut, BOTH sides are reliable, and each lists all of the other's running workers. The lesser
side's watch also gives went_silent for them while coverage() is reliable.

## Cause

Roster::tick in src/protocol/liveness/roster.cpp counts a machine as heard for late_news, a fixed 700 ms, which
is "so that a machine that is cut off finds that out before it lists the others' workers" only for t of 1 s. A worker is listed
t - 150 ms after its machine's last beat, here 350 ms. ViewReader::silent does not compare its own t with the age of the majority's
news. ClockCheck hides this for a lone machine, so it takes a lesser side of two or more.

## Fix

[The rule of evidence](../../evidence.md): a machine is listed reliably only once it is gone, and those that are gone do not count towards a majority. Both are one verdict, so no threshold lies between them.
