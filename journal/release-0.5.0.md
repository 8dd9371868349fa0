# The checks of release 0.5.0

These ran on one shared host of 32 cores, whose load average was often above 100. [The table](where-the-time-goes-at-the-release.md) and [the recorded runs](recorded-runs.md) have the real machines, and [two](independent-check-0.5.0.md) [pages](independent-check-of-logs.md) the independent checks.

**They were not all of one commit.** Real machines ran 08c64f8c. The checks below ran 44f64ac1, which adds one small fix, for a column's next owner. The release adds one more, for a use after free.

## On 44f64ac1

| Check | Result |
|---|---|
| 20,000 fresh seeds from 952000001, and 5,000 of `--churn` from 952500001 | **Eleven [failed](seeds-that-fail.md#seeds-of-44f64ac1).** Two were the checks' faults, and now pass. Three were too slow, one ran out of CPU, two are known issues, one has a spare `missed`, and two are not traced |
| `make chaos` with seed 24578, on 19884eab | 36 of 37 variants passed. `one` [failed by the driver's fault](seeds-that-fail.md#the-chaos-run-one-with-seed-24578), and passes since |
| 16 fuzzers, 60 s each, with ASan and UBSan | No finding. [Several run few inputs](#fuzzers) |
| 364 [scripts of earlier bugs](#the-scripts-of-earlier-bugs) | 355 hold. Five are known issues, and four are outdated |
| `make demo` in a fresh clone, with a warm compiler cache and its packages already installed | Passed |
| `make package` there, which trains. Unpacked elsewhere, it runs `hearsay bench --whole-job` on three agents and six workers | 1,173 messages, none refused, failed or in violation |
| The same job, installed from a clone of a local git URL that is then deleted | The same |
| pip from that URL, and its wheel | Each exchanged a message. A wheel lacks the program, so it cannot run the job |
| The upgrade from 3cb2bf44, and to a stand-in for the next release | Passed; **failed** by [a fault of the recorder](#the-upgrade). With that mended, each passed twice |

The package was unpacked and not installed, so its scripts and its unit did not run.
After the fix 5de13b75, only six fuzzers ran again, for 60 s each with no finding: `links`, `listeners`, `changes`, `pulls`, `log_room` and `copies`.

## What earlier releases stored

Each fixture in tests/cli/released was written by that release's own program. These tests had never been seen to fail, so each reader was broken in turn, in a scratch build.

| Release | Formats | The reader was made to | Tests that then failed |
|---|---|---|---|
| 5af56ec | Fleet file 1, key file, incarnation record 1 | Call record 1 damaged | 3, of this release and the next |
| d4d7cd7 | State in shared memory, `snapshot --out` | Skip `copies` 2, to which it is converted | 1 |
| 3758520 | Incarnation record 2, `copies` 1, manifest 1, `snapshot --json` | Call the record damaged; skip the copies; refuse the manifest | 5; 6; 1, with the next release's |
| c237136 | Manifest 2 | Refuse it | 3, with the later releases' |
| 0127566e | `record` 1, `copies` 2 | Take the record for empty; skip the copies | 1; 1 |
| 3cb2bf44 | Incarnation record 3, `record` 2, level 7 | Call the first damaged; take the second for empty | 1; 2 |

Nothing that 5af56ec wrote was opened by a test, so its fixture is new. The readers of the fleet file, the key, `snapshot --json` and a folder with no manifest were not broken.

## The upgrade

tests/upgrade/run takes six agents under load from 3cb2bf44 one at a time, takes three back, sees `finalize` refused, upgrades them again, finalizes, and restarts all once more. Its `unknown` outcomes are for the one message in 1,000 that its workers reject, and the checker excuses no other.

| The new agent | The test as it was | With one message in ten a request |
|---|---|---|
| Is the real one | Passes | Passes: 332,219 messages and 35,875 requests, none refused |
| Uses the express lane at level 7 | **Passes** | Fails four rules |
| Takes 8 s to start, once | Not run | Fails three rules, with 213 not delivered |

So its load had missed the largest change of level 8 on the wire, and now has requests. It still never starves an agent, so it does not show that credit waits for level 8. It restarts agents, and uses no standby.

With requests it failed in CI, and again by hand: one of 36,034 was received and timed out. The recorder noted a request as answered, called `try_reply`, and ignored a refusal, here in a burst just after the asker's agent returned. The journals show that: the replier's count of sends lacks exactly one, within 34 µs of that request, and no other worker's lacks any. They do not have the refusal's code, or the reply's size. The recorder now waits for room, in the old release's build too. Only the first of the two upgrades had been run before requests were added to both.

## Fuzzers

No target reached `page_ask`, `pages`, `pulling`, `wait_question` or `wait_answer`, which travel inside sessions. `pulls` now edits them there, and its 40 seeded inputs meet each between 22 and 289 times. It has found no bug. Its first form failed because it waited 1 s for an ask that an edit had swallowed, which an agent gives up after 32 s.

A minute is little for the targets that simulate a fleet. `links`, `listeners`, `changes` and `pulls` ran 106 to 158 inputs each, and `mailbox`, `spill`, `copies` and `log_room` 345 to 809. The other eight ran from 3,142 to a million. Each went on from the corpus of a run of 20 s, which had found nothing either.

## The scripts of earlier bugs

These are the testers' original scripts, which are kept outside the project. The eight that time load and threads were left out. They gave the same verdicts on 194552ac and on 44f64ac1, and show no regression.

| Scripts | Hold | Do not |
|---|---|---|
| 11 of bugs that were open at 3cb2bf44 | 6 | 5, each a [known issue](../docs/known-issues.md) |
| 162 of bugs up to 0.4 | 162 | |
| 191 of bugs of 0127566e | 187 | 4, as below |

Twelve of the 187 drive the example pipeline, which has since been written anew. They ran 3cb2bf44's example on today's library and agents.

| Script | Why it fails | An adapted copy |
|---|---|---|
| `go-message-outlives-expiry` | [It judges by the wrong clock](bugs/fixed/go-message-outlives-expiry.md) | Holds, by a later reading |
| `finalize-passes-agent-that-went-back` | A new fleet now begins at the newest level, so there is nothing to finalize | Holds, in a fleet that the older release founded |
| `upgrade-with-older-file-denies-state` | It holds on 3cb2bf44. Now the agent refuses the file, and asks for `upgraded = true`, as the changelog says | Holds with that key, and the state is whole |
| `swapped-out-machine-denies-saved-state` | Its set-up meets [the refusal that fixed it](bugs/fixed/swapped-out-machine-with-old-files.md), as on 3cb2bf44 | None |
