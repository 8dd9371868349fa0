# Review: messages and requests

A model that wrote none of these changes read the promises, worker.hpp and the checkers of messages against 0127566e.

| What | Verdict |
|---|---|
| The chaos recorder's `ConfirmingAlone` | Sound. The recorder does call `confirm` on just those messages, and writes the entry first, as for any confirm. It leaves out the held message and rejected ones. The checker counts it for that one message, and its test fails a `delivered` range that spans another. The old record denied confirms that had been made |
| `Outcomes.AMessageConfirmedOutOfTurnSaysNothingOfEarlierOnes` | As strict. The unconfirmed message is still `unknown`, and the two confirmed ones must now be `delivered` |
| `Unconfirmed.PastItsBoundARepeatConfirmsNoOtherMessage` | The same checks, on ten times the messages |
| Chaos: failures beside rejections | Stricter. A rejection no longer excuses the rest of its range |
| The simulator's `order` | Its excuse for clones is narrower |
| The test of [a bystander out of reach](../bugs/fixed/unreachable-bystander-waits-for-timeout.md) and [a stalled drain](../bugs/fixed/full-table-stalls-drain-past-timeout.md) | Each of the three rules was taken out in turn, and its own case failed |
| `manual` covers one track | Weaker than M17, and [safer](../bugs/manual-confirm-skips-other-track.md). The manual's table still had the old words, and now agrees with the header |
| `waited` after a pause | Weaker than M24, and [it must be](../bugs/send-after-pause-counts-it-as-wait.md) |
| `waited` is unknown once a newer clone is heard | Weaker than M24. Left: it says that it does not know |
| A `delivered` range may span requests once 18,000 outcomes are unread | Left. It replaces a refusal, and spans none that failed |
| A reader waits for a sender that reads no outcomes | Longer than it was, which keeps more outcomes. Other senders still wait 2 s |
| [The first moments after a pause](../bugs/pause-first-moments.md), called impossible | The argument holds. It is this part's only such page from before |
