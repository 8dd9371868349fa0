# The contradictions of 0.3.0

[The record of promises](PROMISES.md#contradictions) ends with 37 places where two documents disagreed. A model settled each by reading both against the code. Unless a row says otherwise, the code did not change.

| Numbers | How they were settled |
|---|---|
| D5, D10, D11, D13, D18, D23 | The fixes of 0.4.0 changed the code there, and both places now say what it does |
| D1, D2, D3, D4, D9, D14, D16, D17, D21, D22, D29, D30, D31, D32, D33, D35, D36, D37 | One place was a short form of the other, and left out a case. It now names it |
| D27, D28 | The docstrings were older than the manual, which the code follows |
| D20 | A lost spill fails its messages, as promise 4 says. The page on formats had claimed too much |
| D24 | The formats do not change, but a file at its least bounds may have to |
| D34 | A worker cannot crash an agent through its mailbox. Its group can still fill or empty the run folder |
| D26 | C and Python lack a few calls and fields. Adding them would be a feature, so the manual lists them |
| D6 | The stronger cannot hold: [pause-first-moments](bugs/pause-first-moments.md) |
| D15 | The stronger cannot hold: two disks do not survive the loss of two |
| D19 | The stronger cannot hold while a machine stays away: [the limits of saved state](saved-state-limits.md) |
| D25 | Both hold. Numbers fall only if the clock is set back too, so the steps for replacing a disk say to keep it right |
| D7 | Rows that do not fit must take turns, or memory would pass its bound. [asked-rows-go-stale](bugs/asked-rows-go-stale.md) is about those that do fit |
| D8 | The weaker stands, and the stronger was not tried: while a subject is busy, a holder on a third machine may be missing |
| D12 | The weaker stands: a machine that has booted since an optional worker was lost cannot tell that from a close |

# Those of 0127566e

A later list of promises found 19 more. A model settled them in the same way.

| About | How it was settled |
|---|---|
| Who is needed for a sure fetch; starts without witnesses; 128 busy workers; the wait for a dead worker's last claims; a queue's grace | The rewritten manual says each once |
| Ids after a recovery; `unknown_worker` and `members`; where `no_agent` comes from; a retired name; outcomes of requests | One place was older than joining, or a short form of the other. It now names the case |
| One unsettled message on each track; a payload's life | The stronger holds: both go by the track |
| Go's cancelled calls; expiry while clocks stand still; Python's `freshest_exact` | The bindings' comments left out an exception that cannot be removed, or only by a new call |
| What the bindings lack | Adding it would be a feature, so the manual lists it |
| Message numbers in a reused column | The weaker stands. They go on from the last owner's. Numbering afresh was not tried |
| How late a deadline ends | Both hold, at different loads. Ending the 6.4 ms would undo [the ration of wake-ups](rationing-sooner.md) |
| A sender that reads no outcomes holds up others for 2 s | The weaker stands, as a cost of bounded memory |
