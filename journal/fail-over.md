# Fail-over on a guess

## The problem

`take_over` was the caller's word that the old machine is off, and no supervisor can know that. An independent tester (a model) gave it during a cut, and the old worker confirmed 197 more messages in 20 s.

## Options

| Option | Verdict |
|---|---|
| A lease on each worker | No. Every confirmation would rest on clocks, and no worker could go on during a cut or while its agent is down |
| Fence `confirm` itself | No. It would take a round trip to the witnesses, also for workers with no state |
| **Promise what the seal already gives** | A save needs a receipt from every member, and a successor's fetch seals a named member as it reads. So a worker that confirms only what is saved is fenced, with no new mechanism |

A sure fetch meant checking two fields and retrying, and `newer` is easy to miss: it may name the saved version. So there is `resume`, in every language. It also fixes the order, since only a fetch after the open is a fence.

The price is that the old worker can still read, send and act until it hears. Only what it confirms is fenced.

## Checks

`hearsay-sim --failover` compares each resume with all that earlier incarnations have saved, or ever save.

- **The first scenario could not fail.** With cuts, pauses and crashes alone, 100 seeds had 321 resumes beside a live predecessor, but only 2 saves beside a successor. Word of the move reaches the old machine by the record, by gossip and in a link's greeting, and nearly always ahead of any receipt. Withholding the record alone did not help either. With gossip withheld too, 300 seeds have 666 such saves, and members that ignore their seal are caught in 19 of 60.
- Removing only the seal that a question sets is still not caught, in 60 seeds: the new machine's change of set seals as well, within milliseconds. A directed test covers it.
- **One bug**, found by reading and not by any seed: [restarted-heir-does-not-fence](bugs/fixed/restarted-heir-does-not-fence.md).
- With its fix, 300 fresh seeds from 771230000 pass: 3,847 resumes, 756 of them beside a live predecessor, and 729,859 messages delivered. So do 700 from 5512340000, and 100 from 912340000 with `--late-stays`.

`tests/chaos/failover` does the same on five real agents in network namespaces, with a Python counter. In 24 take-overs, 20,453 messages were delivered, no resume lacked any, and every old worker ended with `Evicted`. With `CONTROL=1` the counter confirms before it saves, and four rounds lose a message.

| From the fault until the successor confirms, on a busy host | |
|---|---|
| `take_over`, with the old machine cut off or paused | 5.3 to 5.5 s, most of it until that machine counts as unheard |
| `fleet move worker --force` | 0.4 s, with the start of Python |

A first run with `CONTROL=1` ended because an old worker had exited with no error in its output. That was just as the shell that had started the run went away, while the worker was stopped, so a hang-up signal is the likely cause. The same seed then ran through.

The simulated scenario has no clones and no recoveries, which the promise leaves out. On real programs only Python has taken a worker over with `resume`: C++, C and Go have tests of that call alone.

## Left as it is

- `take_over` still refuses while the worker is heard running, so a hung worker on a healthy machine takes `--force`.
- In a fleet of three, the successor resumes but cannot save until a third machine is in reach.
- The old machine's agent may log that the worker "has moves in another machine's fleet file", if gossip outruns the record. That advice is wrong here, and the state passes within a second.
