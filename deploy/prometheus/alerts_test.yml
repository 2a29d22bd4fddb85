# promtool test rules alerts_test.yml
#
# Each case lists every alert that fires, so it also shows which ones do not.
rule_files: [alerts.yml]

tests:
  - name: two epochs are a fork only if they have one number
    interval: 1m
    input_series:
      - {series: 'tideline_epoch_info{instance="a", number="7", hash="aa"}', values: 1x9}
      - {series: 'tideline_epoch_info{instance="b", number="7", hash="aa"}', values: 1x9}
      - {series: 'tideline_epoch_info{instance="c", number="6", hash="bb"}', values: 1x9}
      - {series: 'tideline_epoch_info{instance="d", number="7", hash="cc"}', values: _x5 1x4}
    promql_expr_test:
      - {eval_time: 2m, expr: &firing 'count by (alertname, instance) (ALERTS{alertstate="firing"})', exp_samples: []}
      - {eval_time: 8m, expr: *firing, exp_samples: [{labels: '{alertname="TidelineFork"}', value: 1}]}

  - name: one depot cut off is no loss of quorum
    interval: 1m
    input_series:
      - {series: 'tideline_voters{instance="a"}', values: 3x99}
      - {series: 'tideline_voters{instance="c"}', values: 3x99}
      - {series: 'tideline_voters_in_touch{instance="a"}', values: 2x70 1x29}
      - {series: 'tideline_voters_in_touch{instance="c"}', values: 1x99}
      - {series: 'tideline_stale{instance="a"}', values: 0x70 1x29}
      - {series: 'tideline_stale{instance="c"}', values: 1x99}
      - {series: 'tideline_changes_unsent{instance="a"}', values: 3x99}
      - {series: 'tideline_changes_unsent{instance="c"}', values: 1+10x99}
    promql_expr_test:
      - eval_time: 65m
        expr: *firing
        exp_samples: [{labels: '{alertname="TidelineWritesHeldOnlyHere", instance="c"}', value: 1}]
      - eval_time: 90m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="TidelineWritesHeldOnlyHere", instance="c"}', value: 1}
          - {labels: '{alertname="TidelineNoQuorum"}', value: 1}

  - name: only a joining node may refuse clients
    interval: 30s
    input_series:
      - {series: 'tideline_state{instance="new", state="joining"}', values: 1x30}
      - {series: 'tideline_state{instance="old", state="joining"}', values: 0x30}
      - {series: 'tideline_requests_failed_total{instance="new", op="write"}', values: 0+5x30}
      - {series: 'tideline_requests_failed_total{instance="old", op="write"}', values: 0+5x30}
      - {series: 'tideline_requests_failed_total{instance="old", op="read"}', values: 0x30}
    promql_expr_test:
      - {eval_time: 10m, expr: *firing, exp_samples: [{labels: '{alertname="TidelineRequestsFailing", instance="old"}', value: 1}]}

  - name: an epoch is overdue only if there is something to put in it
    interval: 2m
    input_series:
      - {series: 'tideline_epoch{instance="a"}', values: 7x150}
      - {series: 'tideline_changes_written_total{instance="a"}', values: 5x110 6+1x40}
    promql_expr_test:
      - {eval_time: 200m, expr: *firing, exp_samples: []}
      - {eval_time: 260m, expr: *firing, exp_samples: [{labels: '{alertname="TidelineEpochOverdue"}', value: 1}]}

  - name: the quarantine is counted once, not once for each depot
    interval: 1m
    input_series:
      - {series: 'tideline_quarantine_entries{instance="a", reason="deleted"}', values: 2x70}
      - {series: 'tideline_quarantine_entries{instance="a", reason="lost-claim"}', values: 1x70}
      - {series: 'tideline_quarantine_entries{instance="b", reason="deleted"}', values: 2x70}
    alert_rule_test:
      - eval_time: 65m
        alertname: TidelineQuarantineWaiting
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "3 quarantine entries wait to be retried or discarded."}

  - name: the neighbour of a thin uplink is not lagging
    interval: 1m
    input_series:
      - {series: 'tideline_lag_seconds{instance="thin"}', values: 40x9}
      - {series: 'tideline_stale{instance="thin"}', values: 1x9}
      - {series: 'tideline_lag_seconds{instance="neighbour"}', values: 40x9}
      - {series: 'tideline_stale{instance="neighbour"}', values: 0x9}
    promql_expr_test:
      - {eval_time: 8m, expr: *firing, exp_samples: [{labels: '{alertname="TidelineLagging", instance="thin"}', value: 1}]}

  - name: a depot is out of touch only if no hub has word of it
    interval: 1m
    input_series:
      - {series: 'tideline_depot_state{instance="hub", depot="ship", state="out_of_touch"}', values: 1x20}
      - {series: 'tideline_depot_state{instance="hub", depot="quay", state="current"}', values: 1x20}
      - {series: 'tideline_depot_state{instance="cut", depot="ship", state="out_of_touch"}', values: 1x20}
      - {series: 'tideline_depot_state{instance="cut", depot="quay", state="out_of_touch"}', values: 1x20}
    promql_expr_test:
      - {eval_time: 10m, expr: &depots 'count by (alertname, depot, code) (ALERTS{alertstate="firing"})', exp_samples: []}
      - {eval_time: 18m, expr: *depots, exp_samples: [{labels: '{alertname="TidelineDepotOutOfTouch", depot="ship"}', value: 1}]}

  - name: a depot behind NAT lags, and then stays behind
    interval: 1m
    input_series:
      - {series: 'tideline_depot_state{instance="a", depot="ship", state="rejoining"}', values: 1x20}
      - {series: 'tideline_depot_state{instance="b", depot="ship", state="rejoining"}', values: 1x20}
      - {series: 'tideline_depot_lag_seconds{instance="a", depot="ship"}', values: 40x20}
      - {series: 'tideline_depot_lag_seconds{instance="b", depot="ship"}', values: 41x20}
      - {series: 'tideline_depot_state{instance="a", depot="quay", state="current"}', values: 1x20}
      - {series: 'tideline_depot_lag_seconds{instance="a", depot="quay"}', values: 8x20}
    promql_expr_test:
      - {eval_time: 7m, expr: *depots, exp_samples: [{labels: '{alertname="TidelineDepotLagging", depot="ship"}', value: 1}]}
      - eval_time: 12m
        expr: *depots
        exp_samples:
          - {labels: '{alertname="TidelineDepotLagging", depot="ship"}', value: 1}
          - {labels: '{alertname="TidelineDepotNotCurrent", depot="ship"}', value: 1}

  - name: a depot's alarm is raised once, and the swarm's not once for each depot
    interval: 1m
    input_series:
      - {series: 'tideline_depot_alarm{instance="a", depot="ship", code="disk_failed"}', values: 1x9}
      - {series: 'tideline_depot_alarm{instance="b", depot="ship", code="disk_failed"}', values: 1x9}
      - {series: 'tideline_depot_alarm{instance="a", depot="ship", code="compaction_stalled"}', values: 1x9}
      - {series: 'tideline_depot_alarm{instance="a", depot="quay", code="compaction_stalled"}', values: 1x9}
      - {series: 'tideline_alarm{instance="a", code="compaction_stalled"}', values: 1x9}
      - {series: 'tideline_alarm{instance="a", code="fork"}', values: 0x9}
    promql_expr_test:
      - eval_time: 5m
        expr: *depots
        exp_samples:
          - {labels: '{alertname="TidelineDepotAlarm", depot="ship", code="disk_failed"}', value: 1}
          - {labels: '{alertname="TidelineAlarm", code="compaction_stalled"}', value: 1}
