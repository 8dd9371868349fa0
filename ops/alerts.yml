# Prometheus alert rules for Hearsay's agents, scraped as the job "hearsay".
# docs/reference/monitoring.md says what to do about each.
groups:
  - name: hearsay
    rules:
      - alert: HearsayAgentDown
        expr: up{job="hearsay"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The agent at {{ $labels.instance }} does not answer"

      - alert: HearsayAgentNotReady
        expr: hearsay_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The agent at {{ $labels.instance }} is stalled or waiting for witnesses"

      # While no side has half of the fleet, machines that hear each other are not the ones at fault.
      - alert: HearsayMachineCutOff
        expr: >-
          hearsay_machines_heard < hearsay_machines / 2 and hearsay_ready == 1
          unless (hearsay_view_reliable_in_view == 1 unless on (job) hearsay_view_reliable == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} hears fewer than half of the machines"

      # One alert for the fleet, from the agent with the best view, rather than one from each.
      - alert: HearsayMachinesUnheard
        expr: min by (job) (hearsay_machines - hearsay_machines_heard - hearsay_machines_excused) > 0
        for: 2m
        labels: {severity: warning}
        annotations: &unheard
          summary: >-
            {{ $value }} of
            {{ printf "max(hearsay_machines{job=%q} - hearsay_machines_excused)" $labels.job
              | query | first | value }} machines are unheard
          machines: >-
            {{ range $place, $one := printf `max by (machine) (hearsay_machine_unheard{job=%q}
              and on (job, instance) hearsay_machines_heard
              == on (job) group_left max by (job) (hearsay_machines_heard))` $labels.job
              | query | sortByLabel "machine" }}{{ if $place }}, {{ end }}{{ label "machine" $one }}{{ end }}

      - alert: HearsayMostMachinesUnheard
        expr: >-
          min by (job) (hearsay_machines - hearsay_machines_heard - hearsay_machines_excused)
          > max by (job) (hearsay_machines_heard)
        for: 1m
        labels: {severity: critical}
        annotations: *unheard

      - alert: HearsayWitnessMajorityLost
        expr: max by (job) (hearsay_witnesses_heard / hearsay_witnesses) <= 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No agent hears a majority of the witnesses, so a rebooted machine cannot start"

      # Across a cut, two agents may export one worker. Its own machine's word is the better.
      - alert: HearsayWorkerDown
        expr: >-
          max by (job, worker, machine, cause) (
            hearsay_worker_up{cause!~"machine_unheard|excused"}) == 0
          unless on (job, worker) hearsay_worker_up == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Worker {{ $labels.worker }} on {{ $labels.machine }} is down: {{ $labels.cause }}"

      - alert: HearsayWorkersOutOfReach
        expr: >-
          count by (job, machine) (
            max by (job, worker, machine) (hearsay_worker_up{cause="machine_unheard"})
            unless on (job, worker) hearsay_worker_up{cause!="machine_unheard"})
          or (0 * max by (job, machine) (hearsay_machine_unheard)
            unless on (job, machine) hearsay_worker_up)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            {{ $labels.machine }} is not heard{{ if $value }}, with {{ $value }} of the workers{{ end }}

      - alert: HearsayWorkerCrashLooping
        expr: max by (job, worker, machine) (hearsay_worker_crash_loop) == 1
        labels: {severity: critical}
        annotations:
          summary: "Worker {{ $labels.worker }} on {{ $labels.machine }} keeps crashing"

      # A worker that was never heard from has an infinite age, and gets the same ten minutes.
      - alert: HearsayWorkerUnheard
        expr: >-
          (min by (job, worker, machine) (hearsay_worker_unheard_seconds) > 600 < Inf
            or min by (job, worker, machine) (hearsay_worker_unheard_seconds) == Inf
              and on (job, worker) hearsay_worker_up offset 10m == 1)
          and on (job, worker) hearsay_worker_up == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Worker {{ $labels.worker }} is alive, but nobody hears from it"

      - alert: HearsayLinkDown
        expr: hearsay_links_broken > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches some of its neighbours only by a detour"

      - alert: HearsayMessagesFailing
        expr: >-
          increase(hearsay_outcomes_not_delivered_total[5m])
          + increase(hearsay_outcomes_unknown_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Messages from {{ $labels.instance }} keep failing"

      - alert: HearsayQueueNotRead
        expr: hearsay_queue_oldest_unread_seconds > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Worker {{ or $labels.worker $labels.worker_id }} is over a minute behind"

      # A reader that takes its time is its own program's business, until HearsayQueueNotRead.
      - alert: HearsayMessagesSlow
        expr: >-
          rate(hearsay_slow_messages_total{holdup!="reader"}[5m])
          > ignoring (holdup) group_left rate(hearsay_message_wait_seconds_count[5m]) / 100
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Messages to {{ $labels.instance }} are slow, waiting for: {{ $labels.holdup }}"

      # A wire may be long by design.
      - alert: HearsayMessagesHeldUp
        expr: >-
          rate(hearsay_message_stage_seconds_total{stage!~"wire|reader|queue"}[5m])
          > ignoring (stage) group_left rate(hearsay_message_wait_seconds_count[5m]) * 0.025
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Messages to {{ $labels.instance }} average over 25 ms in: {{ $labels.stage }}"

      - alert: HearsaySendsRefused
        expr: rate(hearsay_send_refusals_total[2m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Worker {{ or $labels.worker $labels.worker_id }} keeps having sends refused"

      - alert: HearsayChannelStuck
        expr: hearsay_stuck_longest_seconds > 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A channel from {{ $labels.instance }} is stuck: {{ $labels.obstacle }}"

      - alert: HearsaySpillFailing
        expr: >-
          increase(hearsay_spill_failures_total[5m])
          + increase(hearsay_spills_damaged_total[5m]) > 0
          or increase(hearsay_spill_stalls_total[5m]) > 0
          or max without (worker, worker_id) (hearsay_queue_disk_wait_seconds) > 60
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write or read back its queues on disk"

      - alert: HearsayCopiesLacking
        expr: hearsay_copies_lacking > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Published state on {{ $labels.instance }} is short of copies"

      - alert: HearsayKeeperSlow
        expr: max by (job) (hearsay_slow_keepers) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A machine is too slow to keep saved state"

      - alert: HearsayRecordStuck
        expr: >-
          max by (job) (hearsay_record_can_change) == 0
          and max by (job) (hearsay_witnesses_heard / hearsay_witnesses) > 0.5
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The fleet record cannot change, so nothing can join, move or mend a set"

      - alert: HearsayRecordSplit
        expr: max by (job) (hearsay_record_rivals) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The fleet record has two histories"

      - alert: HearsayUpgradeUnfinished
        expr: max by (job) (hearsay_newest_level) > max by (job) (hearsay_fleet_level)
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "The upgrade to level {{ $value }} has not been finalized"

      # One that cannot follow hears nobody, so the fleet's level is that of those who hear most.
      - alert: HearsayAgentCannotFollow
        expr: >-
          hearsay_fleet_level != on (job) group_left
          max by (job) (hearsay_fleet_level and hearsay_view_reliable == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The agent at {{ $labels.instance }} is at level {{ $value }}, and its fleet is not"

      - alert: HearsayStateDiskFailing
        expr: >-
          increase(hearsay_copy_disk_failures_total[5m])
          + increase(hearsay_copies_damaged_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} fails to keep published state"

      - alert: HearsaySyncSlow
        expr: increase(hearsay_sync_seconds_total[15m]) / increase(hearsay_syncs_total[15m]) > 1
        labels: {severity: warning}
        annotations:
          summary: "Syncs on {{ $labels.instance }} take over a second"

      - alert: HearsayAgentStalling
        expr: rate(hearsay_stalls_total[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The agent at {{ $labels.instance }} runs late more than once a second"

      - alert: HearsayMemoryOverBound
        expr: hearsay_resident_bytes > hearsay_memory_bound_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The agent at {{ $labels.instance }} is over its memory bound"

      - alert: HearsayResyncing
        expr: rate(hearsay_resyncs_total[2m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Sessions of {{ $labels.instance }} keep starting again"

      - alert: HearsayPeersRefused
        expr: >-
          increase(hearsay_peers_refused_total[5m])
          + increase(hearsay_malformed_input_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing connections or input"

      - alert: HearsayFleetFileRefused
        expr: hearsay_files_refused > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses the fleet file or key file that is in place"
