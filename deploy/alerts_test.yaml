# promtool test rules deploy/alerts_test.yaml
rule_files: [alerts.yaml]
tests:
  - name: a failover is only a warning, but shards that stay down are critical
    interval: 1m
    input_series:
      - {series: 'tideline_shards{job="tideline", instance="a"}', values: 4x10}
      - {series: 'tideline_shards_serving{job="tideline", instance="a"}', values: 2 2 4 4 4 4 3 3 3 3 3}
      - {series: 'tideline_shards_serving{job="tideline", instance="b"}', values: 2 stale}
      - {series: 'up{job="tideline", instance="b"}', values: 1 0x9}
    alert_rule_test:
      - {eval_time: 4m, alertname: TidelineShardsDown, exp_alerts: []}
      - eval_time: 4m
        alertname: TidelineNodeDown
        exp_alerts:
          - exp_labels: {severity: warning, job: tideline, instance: b}
            exp_annotations: {summary: "b is down or not ready. `tideline status` says what to do."}
      - eval_time: 8m
        alertname: TidelineShardsDown
        exp_alerts:
          - exp_labels: {severity: critical, job: tideline}
            exp_annotations: {summary: Some shards take no writes. `tideline status` says what they wait for.}

  - name: a long repair is quiet for as long as it makes progress
    interval: 1m
    input_series:
      - {series: 'tideline_repair_backlog{job="tideline", instance="a"}', values: 0 9000-100x40 5000x40}
    alert_rule_test:
      - {eval_time: 40m, alertname: TidelineRepairStuck, exp_alerts: []}
      - eval_time: 80m
        alertname: TidelineRepairStuck
        exp_alerts:
          - exp_labels: {severity: warning, job: tideline, instance: a}
            exp_annotations: {summary: a is not catching up on its copies. Check its disk and --repair-rate.}
