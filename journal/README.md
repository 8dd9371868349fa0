# The journal

Each page records one decision as it was made: the problem, the options with their numbers, and what failed. Pages are not kept up to date. [The manual](../README.md#the-manual) describes today's product.
Where a later page has superseded all or part of one, the second column names it.

| Folder | Has |
|---|---|
| [bugs](bugs/README.md) | A page for each bug |
| [rules](rules) | General rules, each of which fixed several bugs |
| [reviews](reviews) | What independent readers (models) found |
| [trials](trials) | Designs that were built and are not in the source, as patches |
| [measured](measured) | The data behind the tables of where the time goes |

## Start here

| Page | Superseded by |
|---|---|
| [The target: a fleet that never holds still, on machines as they come](targets.md) | |
| [Where the time goes at 3cb2bf44](where-the-time-goes.md) | [where-the-time-goes-with-credit](where-the-time-goes-with-credit.md) |
| [Where the time goes, with credit and rounds](where-the-time-goes-with-credit.md) | [where-the-time-goes-trained](where-the-time-goes-trained.md) |
| [Where the time goes, with the zone and the grid](where-the-time-goes-trained.md) | [where-the-time-goes-at-the-release](where-the-time-goes-at-the-release.md) |
| [Where the time goes at the release](where-the-time-goes-at-the-release.md) | |
| [The recorded run on real machines](recorded-runs.md) | |
| [Prior art: what each scheme assumes](prior-art.md) | |
| [One agent a machine, and where a message's state lives](agent-or-sockets.md) | |

## Knowledge

| Page | Superseded by |
|---|---|
| [The shape of a difference](shape-of-a-difference.md) | |
| [One shared reference, and resolution that gives way](bases-and-resolution.md) | |
| [Events take turns](events-take-turns.md) | |
| [Knowledge when a third of the fleet goes and comes back](knowledge-at-a-return.md) | |

## Messages

| Page | Superseded by |
|---|---|
| [Sessions that cannot collapse](sessions.md) | |
| [A floor, a line and a recall](floor-line-recall.md) | |
| [The memory plan pays for floors first](floors-in-the-plan.md) | |
| [Granted room](granted-room.md) | |
| [Gathering for a reader that is short of CPU](gathering.md) | |
| [Backlogs beside other traffic](backlogs.md) | [granted-room](granted-room.md) |
| [Tracks: how a request passes a backlog](tracks.md) | |
| [Settling every message explicitly](confirming.md) | |
| [One bounded table of outcomes at each end](tables-of-outcomes.md) | |
| [Keeping word of a failure, and never saying `delivered` falsely](word-of-failures.md) | [tables-of-outcomes](tables-of-outcomes.md) |
| [Queues that outlive their reader](kept-queues.md) | |
| [Dropping messages: expiry and purge](dropping-messages.md) | |
| [Folding contacts, and higher limits](folding-contacts.md) | |
| [A hot receiver borrows contacts](lending-contacts.md) | |
| [Room to fall behind](room-to-fall-behind.md) | |
| [A saturated agent: its cost, and its bases](a-saturated-agent.md) | |
| [A mailbox's memory](mailbox-memory.md) | |
| [Large payloads, and the cost of TLS](large-payloads.md) | |

## Links and routes

| Page | Superseded by |
|---|---|
| [Relays, slots and the valve](relays-and-slots.md) | |
| [One verdict for a link](one-verdict-for-a-link.md) | |
| [Links that mend](links-that-mend.md) | |
| [Mending a route before the fleet has heard](repairing-routes.md) | |
| [Starts, outages and growth of the grid](starts-and-outages.md) | |
| [Changing the grid's shape](reshaping.md) | |
| [What routing can still take off the wait](routes-and-the-wait.md) | |
| [What a restart of an agent costs](restarting-an-agent.md) | |
| [A successor that stands by](standby.md) | |
| [A zone is lost, and returns](a-zone-returns.md) | |
| [Many starts at once](many-starts-at-once.md) | |

## CPU and overload

| Page | Superseded by |
|---|---|
| [A machine that falls behind, and stays there](falling-behind.md) | |
| [Four loops that kept a slow agent slow](small-cures.md) | |
| [A turn's work on messages takes bounded time](bounded-turns.md) | [credit](credit.md), [shares-for-services](shares-for-services.md) |
| [An agent that is behind gives credit](credit.md) | |
| [Urgent messages pass every queue](express-lane.md) | |
| [Each service has a share of the turn](shares-for-services.md) | |
| [Rounds, and keeping in step](rounds.md) | |
| [Does overload fail messages?](does-overload-fail-messages.md) | |
| [How much CPU to spend, and on what](spending-cpu.md) | |
| [How workers and the agent wake each other](wake-ups.md) | |
| [Many threads on one worker](threads.md) | |
| [Idle workers, and what grows with workers times ids](idle-workers.md) | |
| [Dense machines, and where one thread ends](dense-machines.md) | |
| [What the services cost a real fleet](what-services-cost.md) | |
| [Rationing wake-ups before a machine is full](rationing-sooner.md) | |
| [The agent's system calls](event-loop.md) | |
| [The CPU of channels and sessions](cpu-of-channels.md) | |
| [An agent among dozens of workers runs cold](cold-misses.md) | |
| [One busy machine](one-busy-machine.md) | |
| [What a message costs in a worker](worker-speed.md) | |
| [A build that trains itself](trained-build.md) | |
| [Fitting 40,000 ids in the default bound](fitting-forty-thousand.md) | |

## Answers

| Page | Superseded by |
|---|---|
| [Lives, best holders and other workers' rows](answers-at-scale.md) | [beats](beats.md), [clerks](clerks.md), [pulling-rows](pulling-rows.md) |
| [Life as beats](beats.md) | |
| [Reliable only on evidence](evidence.md) | |
| [One feed for each origin and topic](feeds.md) | |
| [One way to repair a broadcast](one-repair.md) | [feeds](feeds.md) |
| [Claims stay with a clerk](clerks.md) | |
| [Holders and rows in full only where someone asks](previews.md) | [clerks](clerks.md), [pulling-rows](pulling-rows.md) |
| [Pulling other workers' rows](pulling-rows.md) | |
| [Rows that someone asks about](rows-on-demand.md) | [pulling-rows](pulling-rows.md) |
| [Which incarnations `freshest` remembers](incarnations-in-answers.md) | |
| [An answer is right, or says that it is not reliable](right-or-not-reliable.md) | |
| [Certainty belongs to each entry](certainty-for-each-entry.md) | |
| [Answers while most machines are lost](reliable-in-view.md) | |
| [Why polls are unusable under churn](unusable-polls.md) | |
| [A machine without an era listens](listeners.md) | |
| [Where groups live](groups.md) | |
| [Sharing the desks](desks.md) | |

## Saved state

| Page | Superseded by |
|---|---|
| [Saved state on named sets](named-sets.md) | |
| [Copies on disk](copies-on-disk.md) | [named-sets](named-sets.md) |
| [A copy names its owner](copies-name-their-owner.md) | |
| [What names a published version](naming-versions.md) | |
| [Keeping state](kept-state.md) | [copies-on-disk](copies-on-disk.md) |
| [What saved state still cannot do](saved-state-limits.md) | |
| [Fail-over on a guess](fail-over.md) | |
| [Large saved state as a log](logs.md) | [log-clients](log-clients.md), [log-speed](log-speed.md) |
| [Copying a log quickly, and beside messages](log-speed.md) | |
| [What users see of a log](log-api.md) | |

## The fleet

| Page | Superseded by |
|---|---|
| [The fleet record](fleet-record.md) | |
| [The fleet file proposes, and the record decides](file-and-record.md) | |
| [Workers open by the witnesses' drafts until there is a record](drafts-of-the-first-entry.md) | |
| [Putting a change of the record in force](changes-in-force.md) | |
| [Joining, leaving and reusing ids](joining.md) | |
| [How soon a new machine takes over](taking-over-sooner.md) | |
| [Moves that do not run out](late-stays.md) | |
| [Durable numbers](durable-numbers.md) | |
| [Checking incarnations with Spin](model-of-incarnations.md) | |
| [The fleet file's layout](fleet-file.md) | |
| [Growing a running machine](growing-a-running-machine.md) | |
| [Upgrading without a stop](levels.md) | |

## Interfaces and operating

| Page | Superseded by |
|---|---|
| [The Python binding](python.md) | |
| [Settling messages in Python](python-settling.md) | |
| [The Go package](go-package.md) | |
| [Gaps between the interfaces, and the load's own cost](interface-gaps.md) | |
| [The pipeline as a test of the API](pipeline.md) | |
| [Health reports](health-reports.md) | |
| [Why messages are slow](why-messages-are-slow.md) | |
| [Every stage of a wait](every-stage-of-a-wait.md) | |
| [The dashboard and the metrics server](dashboard.md) | |
| [How the chart lays a fleet out](kubernetes.md) | |
| [Other users, and other systems](other-users-and-systems.md) | |
| [A shorter manual](short-manual.md) | |

## Measuring

| Page | Superseded by |
|---|---|
| [The benchmark's loads](benchmark-loads.md) | |
| [Measuring churn](measuring-churn.md) | |
| [One agent among scripted machines](one-agent-among-scripted-machines.md) | |
| [What real machines said about the new transport](real-machines.md) | [where-the-time-goes](where-the-time-goes.md) |
| [The stand-in: 8,000 workers on 125 real machines](stand-in.md) | [where-the-time-goes](where-the-time-goes.md) |
| [A thousand one-core machines](thousand-machines.md) | |
| [500 agents on one host](one-swamped-host.md) | |
| [One host, at the release of 0.5.0](one-host-at-the-release.md) | |
| [Trials on real machines](visits.md) | |
| [Figures of 0.3.0, and of the builds before 3cb2bf44](earlier-figures.md) | [where-the-time-goes](where-the-time-goes.md) |
| [What the fixes of 0.4.0 cost in speed](cost-of-the-fixes.md) | |

## Checking

| Page | Superseded by |
|---|---|
| [Checking the promises on real processes](chaos.md) | |
| [Bugs found by the simulator](bugs-found-by-the-simulator.md) | |
| [Simulator seeds that failed in long sweeps](seeds-that-fail.md) | |
| [Quick and steady CI](quick-and-steady-ci.md) | |
| [What the brief and the documents promised at commit 0b717b7d](PROMISES-0b717b7d.md) | |
| [What the brief and the documents promised at commit 0127566e](PROMISES-0127566e.md) | [PROMISES-0b717b7d](PROMISES-0b717b7d.md) |
| [What the brief and the documents promised at commit 3758520](PROMISES.md) | [PROMISES-0127566e](PROMISES-0127566e.md) |
| [The contradictions of 0.3.0](contradictions.md) | |
| [What was already admitted at 0.3.0](known-at-0.3.0.md) | [leads](leads.md) |
| [What became of each known bug and lead](leads.md) | |
| [Soaks, fuzzers and promises before 0.5.0](checking-0.5.0.md) | |
| [Checking the fixes after 0127566e](checking-the-fixes.md) | |
| [Checking what was added after 3cb2bf44](checking-the-growth.md) | |
| [An independent check of logs](independent-check-of-logs.md) | |
| [An independent check of 0.5.0](independent-check-0.5.0.md) | |
| [The checks of release 0.5.0](release-0.5.0.md) | |
| [Cases staged on the real programs for 0.5.0](staged-on-real-programs.md) | |
| [Checking the first fixes after 0.5.0](checking-the-fixes-after-0.5.0.md) | |
| [What earlier releases changed](earlier-releases.md) | |
