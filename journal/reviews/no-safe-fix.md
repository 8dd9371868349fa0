# Review of the losses that have no known safe fix

By a model that wrote none of the five pages. For each it asked whether a rule exists that is safe and costs only availability. It staged the first, and argued the rest.

| Page | Verdict |
|---|---|
| [replaced-pair-runs-on](../bugs/fixed/replaced-pair-runs-on.md) | **Not impossible** with empty disks, as the page itself said. The safe rule is taken. The manual already promised only one lost disk for the record of three machines. [With copied disks](../bugs/cloned-pair-runs-on.md) it holds: the only safe rules stop every fleet of three that has one dead machine, or two that have booted |
| [small-file-denies-saved-state](../bugs/small-file-denies-saved-state.md) | It holds. The safe rule is to ask for `fleet recover` at every boot of a fleet of one or two, and `joinable = true` already chooses that. The other value is the operator's statement that the fleet has not grown |
| [original-starts-below-its-clone](../bugs/original-starts-below-its-clone.md) | It holds. The safe rule is that each start of a worker asks the witnesses, so no worker could restart in a cut. That is a promise, and not only a cost |
| [cut-off-original-reads-out-of-order](../bugs/cut-off-original-reads-out-of-order.md) | It holds. The wait that follows a pause could follow a cut too. Then a worker that crashed in any cut, or on the survivor of two machines, would stay down for its grace and lose its backlog, against promise 4. It would not be safe either: a reader that stays open reads the same queue |
| [two-empty-founders-start-moved-worker](../bugs/two-empty-founders-start-moved-worker.md) | It holds for backups. For empty disks a safe rule exists: with a joinable file and no record, open no worker until three disks are heard. It was **not taken**. Every new fleet of three would pass no message until its last machine had started, which breaks programs that follow the manual. And with no record there is nothing to recover, so two lost disks beside a dead third would have no cure. Nothing that the second start publishes is confirmed |
