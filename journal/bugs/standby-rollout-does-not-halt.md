# A release that fails only after taking over only slows the chart's rollout

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: `test_no_message_is_lost` shows the halt, but not its end
- Cost: A rollout waits while 5% of the machines are unheard, for whatever reason

## How it shows

A surging DaemonSet takes no heed of a pod once the old one is gone. So a release that fails only after taking over rolled on through the fleet.

## What has been done

A standby is now ready only while under 5% of the machines are unheard, and must be so for 15 s. Agents that end or hang therefore halt the rollout after a step or two.

Kubernetes also deletes at once, outside `maxSurge`, each old pod that is not ready. `/ready` fails while an agent waits for witnesses or stalls, so an upgrade in a troubled fleet would have stopped every agent, ready successor or not. A pod that has been ready as the node's agent now stays so. That rule is from a reader (a model) who cited `daemon_controller.go`. It was not checked against that source, or run. The test's new assertions pass, and were not tried on the old chart.

## What is left

Failed machines are removed after `remove_after`, and the rollout then takes another step. Agents that stay heard, or that restart within a second each time, halt nothing.
