# For `promtool test rules`. Each alert is quiet through 20 healthy minutes, which may hold a
# passing blip, and fires once the trouble starts.
rule_files: [../../ops/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="hearsay",instance="a"}', values: 1x19 0x20}
    alert_rule_test:
      - {eval_time: 18m, alertname: HearsayAgentDown}
      - eval_time: 35m
        alertname: HearsayAgentDown
        exp_alerts:
          - exp_labels: {job: hearsay, instance: a, severity: critical}
            exp_annotations: {summary: "The agent at a does not answer"}

  - interval: 1m
    input_series:
      - {series: 'hearsay_ready{instance="a"}', values: 1x19 0x20}
    alert_rule_test:
      - {eval_time: 18m, alertname: HearsayAgentNotReady}
      - eval_time: 35m
        alertname: HearsayAgentNotReady
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "The agent at a is stalled or waiting for witnesses"}

  - interval: 1m
    input_series:
      - {series: 'hearsay_ready{instance="a"}', values: 1x40}
      - {series: 'hearsay_machines{instance="a"}', values: 500x40}
      - {series: 'hearsay_machines_heard{instance="a"}', values: 250x19 249x20}
    alert_rule_test:
      - {eval_time: 18m, alertname: HearsayMachineCutOff}
      - eval_time: 35m
        alertname: HearsayMachineCutOff
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "a hears fewer than half of the machines"}

  - interval: 1m
    input_series:
      - {series: 'hearsay_machines{instance="a"}', values: 500x40}
      - {series: 'hearsay_machines{instance="b"}', values: 500x40}
      - {series: 'hearsay_machines_heard{instance="a"}', values: 500x5 480x13 477x20}
      - {series: 'hearsay_machines_excused{instance="a"}', values: 0x5 20x35}
      - {series: 'hearsay_machines_heard{instance="b"}', values: 1x40}
      - {series: 'hearsay_machine_unheard{instance="b",machine="m0"}', values: 1x40}
      - {series: 'hearsay_machine_unheard{instance="a",machine="m7"}', values: _x20 1x20}
      - {series: 'hearsay_machine_unheard{instance="a",machine="m8"}', values: _x20 1x20}
      - {series: 'hearsay_machine_unheard{instance="a",machine="m9"}', values: _x20 1x20}
      - {series: 'hearsay_machines_excused{instance="b"}', values: 0x5 20x35}
    alert_rule_test:
      - {eval_time: 18m, alertname: HearsayMachinesUnheard}
      - eval_time: 35m
        alertname: HearsayMachinesUnheard
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "3 of 480 machines are unheard", machines: "m7, m8, m9"}
      - {eval_time: 35m, alertname: HearsayMostMachinesUnheard}

  # Three of five machines go off, and later come back behind a cut.
  - interval: 1m
    input_series:
      - {series: 'hearsay_ready{job="h",instance="a"}', values: 1x40}
      - {series: 'hearsay_machines{job="h",instance="a"}', values: 5x40}
      - {series: 'hearsay_machines_excused{job="h",instance="a"}', values: 0x40}
      - {series: 'hearsay_machines_heard{job="h",instance="a"}', values: 5x19 2x20}
      - {series: 'hearsay_view_reliable{job="h",instance="a"}', values: 1x19 0x20}
      - {series: 'hearsay_view_reliable_in_view{job="h",instance="a"}', values: 1x40}
      - {series: 'hearsay_view_reliable{job="h",instance="c"}', values: _x30 1x10}
      - {series: 'hearsay_machine_unheard{job="h",instance="a",machine="m2"}', values: _x20 1x20}
      - {series: 'hearsay_machine_unheard{job="h",instance="a",machine="m3"}', values: _x20 1x20}
      - {series: 'hearsay_machine_unheard{job="h",instance="a",machine="m4"}', values: _x20 1x20}
    alert_rule_test:
      - {eval_time: 18m, alertname: HearsayMostMachinesUnheard}
      - {eval_time: 25m, alertname: HearsayMachineCutOff}
      - eval_time: 25m
        alertname: HearsayMostMachinesUnheard
        exp_alerts:
          - exp_labels: {job: h, severity: critical}
            exp_annotations: {summary: "3 of 5 machines are unheard", machines: "m2, m3, m4"}
      - eval_time: 35m
        alertname: HearsayMachineCutOff
        exp_alerts:
          - exp_labels: {job: h, instance: a, severity: critical}
            exp_annotations: {summary: "a hears fewer than half of the machines"}

  - interval: 1m
    input_series:
      - {series: 'hearsay_witnesses{instance="a"}', values: 5x40}
      - {series: 'hearsay_witnesses_heard{instance="a"}', values: 3x19 2x20}
    alert_rule_test:
      - {eval_time: 18m, alertname: HearsayWitnessMajorityLost}
      - eval_time: 35m
        alertname: HearsayWitnessMajorityLost
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No agent hears a majority of the witnesses, so a rebooted machine cannot start"}

  - interval: 1m
    input_series:
      - {series: 'hearsay_outcomes_not_delivered_total{instance="a"}', values: 0x5 900x35}
      - {series: 'hearsay_outcomes_unknown_total{instance="a"}', values: 0x19 1+1x20}
    alert_rule_test:
      - {eval_time: 18m, alertname: HearsayMessagesFailing}
      - eval_time: 35m
        alertname: HearsayMessagesFailing
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "Messages from a keep failing"}

  - interval: 1m
    input_series:
      - {series: 'hearsay_queue_oldest_unread_seconds{worker_id="7",worker="ingest-7"}', values: 5x19 61x20}
    alert_rule_test:
      - {eval_time: 18m, alertname: HearsayQueueNotRead}
      - eval_time: 35m
        alertname: HearsayQueueNotRead
        exp_alerts:
          - exp_labels: {worker_id: "7", worker: ingest-7, severity: warning}
            exp_annotations: {summary: "Worker ingest-7 is over a minute behind"}

  - interval: 1m
    input_series:
      - {series: 'hearsay_send_refusals_total{worker_id="7"}', values: 0x5 900x13 901+1x20}
    alert_rule_test:
      - {eval_time: 18m, alertname: HearsaySendsRefused}
      - eval_time: 35m
        alertname: HearsaySendsRefused
        exp_alerts:
          - exp_labels: {worker_id: "7", severity: warning}
            exp_annotations: {summary: "Worker 7 keeps having sends refused"}

  - interval: 1m
    input_series:
      - {series: 'hearsay_stuck_longest_seconds{instance="a",obstacle="receiver_full"}', values: 5x19 61x20}
    alert_rule_test:
      - {eval_time: 18m, alertname: HearsayChannelStuck}
      - eval_time: 35m
        alertname: HearsayChannelStuck
        exp_alerts:
          - exp_labels: {instance: a, obstacle: receiver_full, severity: warning}
            exp_annotations: {summary: "A channel from a is stuck: receiver_full"}

  - interval: 1m
    input_series:
      - {series: 'hearsay_spill_failures_total{instance="a"}', values: 0x40}
      - {series: 'hearsay_spills_damaged_total{instance="a"}', values: 0x32 1x7}
    alert_rule_test:
      - {eval_time: 18m, alertname: HearsaySpillFailing}
      - eval_time: 35m
        alertname: HearsaySpillFailing
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "a cannot write or read back its queues on disk"}

  - interval: 1m
    input_series:
      - {series: 'hearsay_syncs_total{instance="a"}', values: 0+1x40}
      - {series: 'hearsay_sync_seconds_total{instance="a"}', values: 0+0.01x19 2+2x20}
    alert_rule_test:
      - {eval_time: 18m, alertname: HearsaySyncSlow}
      - eval_time: 35m
        alertname: HearsaySyncSlow
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "Syncs on a take over a second"}

  - interval: 1m
    input_series:
      - {series: 'hearsay_stalls_total{instance="a"}', values: 0+5x19 600+600x20}
    alert_rule_test:
      - {eval_time: 18m, alertname: HearsayAgentStalling}
      - eval_time: 35m
        alertname: HearsayAgentStalling
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "The agent at a runs late more than once a second"}

  - interval: 1m
    input_series:
      - {series: 'hearsay_resident_bytes{instance="a"}', values: 255x19 257x20}
      - {series: 'hearsay_memory_bound_bytes{instance="a"}', values: 256x40}
    alert_rule_test:
      - {eval_time: 18m, alertname: HearsayMemoryOverBound}
      - eval_time: 35m
        alertname: HearsayMemoryOverBound
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "The agent at a is over its memory bound"}

  - interval: 1m
    input_series:
      - {series: 'hearsay_resyncs_total{instance="a"}', values: 0x5 499x13 600+120x20}
    alert_rule_test:
      - {eval_time: 18m, alertname: HearsayResyncing}
      - eval_time: 35m
        alertname: HearsayResyncing
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "Sessions of a keep starting again"}

  - interval: 1m
    input_series:
      - {series: 'hearsay_peers_refused_total{instance="a"}', values: 0x19 1+1x20}
      - {series: 'hearsay_malformed_input_total{instance="a"}', values: 0x5 1x35}
    alert_rule_test:
      - {eval_time: 18m, alertname: HearsayPeersRefused}
      - eval_time: 35m
        alertname: HearsayPeersRefused
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a keeps refusing connections or input"}

  - interval: 1m
    input_series:
      - {series: 'hearsay_files_refused{instance="a"}', values: 0x19 1x100 0x10}
    alert_rule_test:
      - {eval_time: 18m, alertname: HearsayFleetFileRefused}
      - {eval_time: 125m, alertname: HearsayFleetFileRefused}
      - eval_time: 115m
        alertname: HearsayFleetFileRefused
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a refuses the fleet file or key file that is in place"}

  # A disk that hangs for good is counted once.
  - interval: 1m
    input_series:
      - {series: 'hearsay_spill_stalls_total{instance="a"}', values: 0x19 1x20}
      - {series: 'hearsay_queue_disk_wait_seconds{instance="a",worker_id="7"}', values: 0x19 30+60x20}
    alert_rule_test:
      - {eval_time: 18m, alertname: HearsaySpillFailing}
      - eval_time: 35m
        alertname: HearsaySpillFailing
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "a cannot write or read back its queues on disk"}

  # w1 crashes. w2's machine is cut off from the fleet, but not from Prometheus. w3's is gone.
  # w4 is optional. d is gone among so many that its workers have no series.
  - interval: 1m
    input_series:
      - {series: 'hearsay_worker_up{instance="a",worker="w1",machine="a",cause="none"}', values: 1x19 stale}
      - {series: 'hearsay_worker_up{instance="a",worker="w1",machine="a",cause="crashed"}', values: _x20 0x20}
      - {series: 'hearsay_worker_up{instance="a",worker="w4",machine="a",cause="excused"}', values: 0x40}
      - {series: 'hearsay_worker_up{instance="b",worker="w2",machine="b",cause="none"}', values: 1x40}
      - {series: 'hearsay_worker_up{instance="a",worker="w2",machine="b",cause="machine_unheard"}', values: _x20 0x20}
      - {series: 'hearsay_worker_up{instance="c",worker="w3",machine="c",cause="none"}', values: 1x19 stale}
      - {series: 'hearsay_worker_up{instance="a",worker="w3",machine="c",cause="machine_unheard"}', values: _x20 0x20}
      - {series: 'hearsay_worker_up{instance="b",worker="w3",machine="c",cause="machine_unheard"}', values: _x20 0x20}
      - {series: 'hearsay_machine_unheard{instance="a",machine="b"}', values: _x20 1x20}
      - {series: 'hearsay_machine_unheard{instance="a",machine="c"}', values: _x20 1x20}
      - {series: 'hearsay_machine_unheard{instance="a",machine="d"}', values: _x20 1x20}
    alert_rule_test:
      - {eval_time: 18m, alertname: HearsayWorkerDown}
      - {eval_time: 18m, alertname: HearsayWorkersOutOfReach}
      - eval_time: 35m
        alertname: HearsayWorkerDown
        exp_alerts:
          - exp_labels: {worker: w1, machine: a, cause: crashed, severity: critical}
            exp_annotations: {summary: "Worker w1 on a is down: crashed"}
      - eval_time: 35m
        alertname: HearsayWorkersOutOfReach
        exp_alerts:
          - exp_labels: {machine: c, severity: critical}
            exp_annotations: {summary: "c is not heard, with 1 of the workers"}
          - exp_labels: {machine: d, severity: critical}
            exp_annotations: {summary: "d is not heard"}

  - interval: 1m
    input_series:
      - {series: 'hearsay_worker_crash_loop{worker="w1",machine="a"}', values: 0x19 1x20}
    alert_rule_test:
      - {eval_time: 18m, alertname: HearsayWorkerCrashLooping}
      - eval_time: 35m
        alertname: HearsayWorkerCrashLooping
        exp_alerts:
          - exp_labels: {worker: w1, machine: a, severity: critical}
            exp_annotations: {summary: "Worker w1 on a keeps crashing"}

  # w2 is never heard of.
  - interval: 1m
    input_series:
      - {series: 'hearsay_worker_up{worker="w1",machine="a",cause="none"}', values: 1x40}
      - {series: 'hearsay_worker_up{worker="w2",machine="a",cause="none"}', values: 1x40}
      - {series: 'hearsay_worker_unheard_seconds{worker="w1",machine="a"}', values: 0x19 0+60x20}
      - {series: 'hearsay_worker_unheard_seconds{worker="w2",machine="a"}', values: Inf+0x40}
    alert_rule_test:
      - {eval_time: 10m, alertname: HearsayWorkerUnheard}
      - eval_time: 18m
        alertname: HearsayWorkerUnheard
        exp_alerts:
          - exp_labels: {worker: w2, machine: a, severity: warning}
            exp_annotations: {summary: "Worker w2 is alive, but nobody hears from it"}
      - eval_time: 35m
        alertname: HearsayWorkerUnheard
        exp_alerts:
          - exp_labels: {worker: w1, machine: a, severity: warning}
            exp_annotations: {summary: "Worker w1 is alive, but nobody hears from it"}
          - exp_labels: {worker: w2, machine: a, severity: warning}
            exp_annotations: {summary: "Worker w2 is alive, but nobody hears from it"}

  - interval: 1m
    input_series:
      - {series: 'hearsay_links_broken{instance="a"}', values: 0x15 1 1 0 0 1x20}
    alert_rule_test:
      - {eval_time: 17m, alertname: HearsayLinkDown}
      - eval_time: 35m
        alertname: HearsayLinkDown
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a reaches some of its neighbours only by a detour"}

  - interval: 1m
    input_series:
      - {series: 'hearsay_message_wait_seconds_count{instance="a"}', values: 0+10000x40}
      - {series: 'hearsay_slow_messages_total{instance="a",holdup="reader"}', values: 0+5000x40}
      - {series: 'hearsay_slow_messages_total{instance="a",holdup="route"}', values: 0+50x40}
      - {series: 'hearsay_slow_messages_total{instance="a",holdup="window"}', values: 0x5 9000x13 9000+500x20}
    alert_rule_test:
      - {eval_time: 18m, alertname: HearsayMessagesSlow}
      - eval_time: 35m
        alertname: HearsayMessagesSlow
        exp_alerts:
          - exp_labels: {instance: a, holdup: window, severity: warning}
            exp_annotations: {summary: "Messages to a are slow, waiting for: window"}

  - interval: 1m
    input_series:
      - {series: 'hearsay_message_wait_seconds_count{instance="a"}', values: 0+10000x40}
      - {series: 'hearsay_message_stage_seconds_total{instance="a",stage="reader"}', values: 0+5000x40}
      - {series: 'hearsay_message_stage_seconds_total{instance="a",stage="slot"}', values: 0+60x40}
      - {series: 'hearsay_message_stage_seconds_total{instance="a",stage="arrivals"}', values: 0x5 9000x13 9000+500x20}
    alert_rule_test:
      - {eval_time: 18m, alertname: HearsayMessagesHeldUp}
      - eval_time: 35m
        alertname: HearsayMessagesHeldUp
        exp_alerts:
          - exp_labels: {instance: a, stage: arrivals, severity: warning}
            exp_annotations: {summary: "Messages to a average over 25 ms in: arrivals"}

  - interval: 1m
    input_series:
      - {series: 'hearsay_copies_lacking{instance="a"}', values: 0x5 3 0 0 0 2x10}
      - {series: 'hearsay_copy_disk_failures_total{instance="a"}', values: 0x10 7x10}
      - {series: 'hearsay_copies_damaged_total{instance="a"}', values: 0x21}
    alert_rule_test:
      - {eval_time: 8m, alertname: HearsayCopiesLacking}
      - {eval_time: 8m, alertname: HearsayStateDiskFailing}
      - eval_time: 13m
        alertname: HearsayCopiesLacking
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "Published state on a is short of copies"}
      - eval_time: 13m
        alertname: HearsayStateDiskFailing
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "The disk of a fails to keep published state"}

  # Each is brief at first, as when a machine boots or is replaced, and then lasts.
  - interval: 1m
    input_series:
      - {series: 'hearsay_slow_keepers{job="hearsay", instance="a"}', values: 0 1x4 0 1x30}
      - {series: 'hearsay_record_can_change{job="hearsay", instance="a"}', values: 1x4 0 1 0x30}
      - {series: 'hearsay_record_can_change{job="hearsay", instance="cut"}', values: 0x37}
      - {series: 'hearsay_record_rivals{job="hearsay", instance="a"}', values: 0x4 1 0 1x30}
      - {series: 'hearsay_witnesses_heard{job="hearsay", instance="a"}', values: 3x37}
      - {series: 'hearsay_witnesses{job="hearsay", instance="a"}', values: 5x37}
    alert_rule_test:
      - {eval_time: 5m, alertname: HearsayKeeperSlow}
      - eval_time: 30m
        alertname: HearsayKeeperSlow
        exp_alerts:
          - exp_labels: {job: hearsay, severity: warning}
            exp_annotations: {summary: "A machine is too slow to keep saved state"}
      - {eval_time: 5m, alertname: HearsayRecordStuck}
      - eval_time: 30m
        alertname: HearsayRecordStuck
        exp_alerts:
          - exp_labels: {job: hearsay, severity: critical}
            exp_annotations: {summary: "The fleet record cannot change, so nothing can join, move or mend a set"}
      - {eval_time: 5m, alertname: HearsayRecordSplit}
      - eval_time: 30m
        alertname: HearsayRecordSplit
        exp_alerts:
          - exp_labels: {job: hearsay, severity: critical}
            exp_annotations: {summary: "The fleet record has two histories"}

  # One upgrade is finalized after an hour, and the next is left half done.
  - interval: 5m
    input_series:
      - {series: 'hearsay_newest_level{job="hearsay", instance="a"}', values: 6 7x299 8x300}
      - {series: 'hearsay_newest_level{job="hearsay", instance="b"}', values: 6x5 7x595}
      - {series: 'hearsay_fleet_level{job="hearsay", instance="a"}', values: 6x11 7x589}
      - {series: 'hearsay_fleet_level{job="hearsay", instance="b"}', values: 6x11 7x589}
    alert_rule_test:
      - {eval_time: 50m, alertname: HearsayUpgradeUnfinished}
      - {eval_time: 25h, alertname: HearsayUpgradeUnfinished}
      - eval_time: 50h
        alertname: HearsayUpgradeUnfinished
        exp_alerts:
          - exp_labels: {job: hearsay, severity: warning}
            exp_annotations: {summary: "The upgrade to level 8 has not been finalized"}

  - interval: 1m
    input_series:
      - {series: 'hearsay_fleet_level{job="hearsay", instance="a"}', values: 6 7x10}
      - {series: 'hearsay_fleet_level{job="hearsay", instance="old"}', values: 6 6 7x3 6x6}
      - {series: 'hearsay_fleet_level{job="hearsay", instance="new"}', values: 6 7x4 8x6}
      - {series: 'hearsay_view_reliable{job="hearsay", instance="a"}', values: 1x12}
      - {series: 'hearsay_view_reliable{job="hearsay", instance="old"}', values: 1x5 0x6}
      - {series: 'hearsay_view_reliable{job="hearsay", instance="new"}', values: 1x5 0x6}
    alert_rule_test:
      - {eval_time: 1m, alertname: HearsayAgentCannotFollow}
      - {eval_time: 5m, alertname: HearsayAgentCannotFollow}
      - eval_time: 10m
        alertname: HearsayAgentCannotFollow
        exp_alerts:
          - exp_labels: {job: hearsay, instance: old, severity: critical}
            exp_annotations: {summary: "The agent at old is at level 6, and its fleet is not"}
          - exp_labels: {job: hearsay, instance: new, severity: critical}
            exp_annotations: {summary: "The agent at new is at level 8, and its fleet is not"}
