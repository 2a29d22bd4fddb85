# Alerts for one Tideline swarm, scraped as the job "tideline".
# docs/monitoring.md says what to do about each.
#
# A depot that loses its link is routine, and its writes are safe: that is a
# warning. Critical means that a promise is broken, or that clients are refused.
groups:
  - name: tideline-promises
    rules:
      - alert: TidelineFork
        expr: count by (number) (count by (number, hash) (tideline_epoch_info)) > 1
        labels: {severity: critical}
        annotations:
          summary: "Depots hold different epochs numbered {{ $labels.number }}. Back up both sides before mending either."

      - alert: TidelineEpochRejected
        expr: tideline_epochs_rejected > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses an epoch that does not descend from its own."

      # Every depot lists the whole swarm's losses, so this is one alert and not one for each.
      - alert: TidelineWritesLost
        expr: max(tideline_losses) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A damaged disk has lost acknowledged writes. `tideline losses` says where, and how many."

      - alert: TidelineDiskFailed
        expr: tideline_disk_failed == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk, and refuses writes."

      - alert: TidelineRequestsFailing
        expr: rate(tideline_requests_failed_total[2m]) > 0 and on (instance) tideline_state{state="joining"} == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} fails {{ $labels.op }} requests through no fault of its clients."

      # The best-placed depot decides, so that one dead link cannot raise it.
      - alert: TidelineNoQuorum
        expr: max(2 * tideline_voters_in_touch - tideline_voters) <= 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "No depot is in touch with a majority of the voters, so no epoch can be agreed. Writes go on."

      - alert: TidelineNotConverging
        expr: tideline_state{state="rejoining"} == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has been catching up for ten minutes."

      # The healthy neighbours of a thin uplink wait for its changes too, and are not stale.
      - alert: TidelineLagging
        expr: tideline_lag_seconds > 5 and tideline_stale == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind its neighbours."

      - alert: TidelineWritesHeldOnlyHere
        expr: tideline_changes_unsent > 0 and tideline_stale == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has the only copy of {{ $value }} writes. Back it up if the outage will last."

      - alert: TidelineQuarantineWaiting
        expr: max(sum by (instance) (tideline_quarantine_entries)) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} quarantine entries wait to be retried or discarded."

      - alert: TidelineSlowWrites
        expr: histogram_quantile(0.99, rate(tideline_request_seconds_bucket{op="write"}[5m])) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One write in a hundred takes {{ $value | humanizeDuration }} or more at {{ $labels.instance }}."

      - alert: TidelineLongSwap
        expr: tideline_last_swap_pause_seconds > 0.1
        labels: {severity: warning}
        annotations:
          summary: "The last change of epoch held up writers at {{ $labels.instance }} for {{ $value | humanizeDuration }}."

  # What the hubs have heard of each depot, for those that cannot be scraped. Each is one alert, however many hubs say so.
  - name: tideline-depots
    rules:
      # One hub that is cut off itself cannot raise it.
      - alert: TidelineDepotOutOfTouch
        expr: group by (depot) (tideline_depot_state{state="out_of_touch"}) unless group by (depot) (tideline_depot_state{state!="out_of_touch"})
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "No hub has word of {{ $labels.depot }}: the node is down, or its link is."

      - alert: TidelineDepotNotCurrent
        expr: group by (depot) (tideline_depot_state{state!="out_of_touch"}) unless group by (depot) (tideline_depot_state{state="current"})
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.depot }} is in touch, and has not been current for ten minutes."

      - alert: TidelineDepotLagging
        expr: min by (depot) (tideline_depot_lag_seconds) > 5 unless group by (depot) (tideline_depot_state{state="current"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.depot }} is {{ $value | humanizeDuration }} behind its neighbours."

      # It leaves out the codes that many depots raise for one cause. The hubs raise those too, as TidelineAlarm.
      - alert: TidelineDepotAlarm
        expr: group by (depot, code) (tideline_depot_alarm{code!~"writes_lost|compaction_stalled|removal_unfinished|too_few_hubs|peer_writes_late|document_.*"})
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.depot }} has the alarm {{ $labels.code }}."

  - name: tideline-guards
    rules:
      - alert: TidelineDown
        expr: up{job="tideline"} == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped: the node is down, or its link is."

      - alert: TidelineOffline
        expr: tideline_state{state="offline"} == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is cut off from a majority, and answers from its own disk."

      # Three times the default --compact-every. Change it with that flag.
      - alert: TidelineEpochOverdue
        expr: max(tideline_epoch) <= max(tideline_epoch offset 3h) and on () sum(increase(tideline_changes_written_total[3h])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Depots are writing, but no epoch has been agreed for three hours."

      - alert: TidelineAlarm
        expr: tideline_alarm > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has the alarm {{ $labels.code }}. Its console, or `tideline status`, gives it in words."

      - alert: TidelineDamageUnrepaired
        expr: tideline_disk_damaged == 1
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has damaged data that no peer has replaced."

      - alert: TidelineBadBytesFromPeers
        expr: increase(tideline_rejoin_bad_pieces_total[15m]) + increase(tideline_bad_frames_total[15m]) > 5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing what peers send. Its log names them."

      - alert: TidelineNoBBR
        expr: tideline_bbr == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} may not use BBR, so packet loss will slow its links badly."

      - alert: TidelineMemoryHigh
        expr: process_resident_memory_bytes{job="tideline"} > 1.5 * 2^30
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanize1024 }}B of memory, which is over its budget."
