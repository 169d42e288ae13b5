# promtool test rules deploy/alerts_test.yaml
rule_files: [alerts.yaml]
tests:
  - name: a failover is only a warning, but shards that stay down are critical
    interval: 1m
    input_series:
      - {series: 'tideline_shards{job="tideline", instance="a"}', values: 4x10}
      - {series: 'tideline_shards_serving{job="tideline", instance="a"}', values: 2 2 4 4 4 4 3 3 3 3 3}
      - {series: 'tideline_shards_serving{job="tideline", instance="b"}', values: 2 stale}
      - {series: 'tideline_shards_moving{job="tideline", instance="a"}', values: 0x10}
      - {series: 'tideline_shards_moving{job="tideline", instance="b"}', values: 0 stale}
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

  - name: a copy that is unknown after a restart is quiet, and one that stays behind is not
    interval: 1m
    input_series:
      - {series: 'tideline_behind_seconds{job="tideline", instance="a"}', values: 1 Inf Inf 1x12}
      - {series: 'tideline_behind_seconds{job="tideline", instance="b"}', values: 1+60x15}
    alert_rule_test:
      - eval_time: 12m
        alertname: TidelineCopyBehind
        exp_alerts:
          - exp_labels: {severity: warning, job: tideline, instance: b}
            exp_annotations: {summary: "b may lack over 30 s of writes, which a recovery from its zone alone would lose. See tideline status."}

  - name: a long repair is quiet for as long as it makes progress
    interval: 1m
    input_series:
      - {series: 'tideline_repair_backlog{job="tideline", instance="a"}', values: 0 9000-100x40 5000x40}
      - {series: 'tideline_repair_shards{job="tideline", instance="a"}', values: 0 4x81}
    alert_rule_test:
      - {eval_time: 40m, alertname: TidelineRepairStuck, exp_alerts: []}
      - eval_time: 80m
        alertname: TidelineRepairStuck
        exp_alerts:
          - exp_labels: {severity: warning, job: tideline, instance: a}
            exp_annotations: {summary: a is not catching up on its copies. Check its disk and --repair-rate.}

  - name: planned moves are no outage, however long they go on
    interval: 1m
    input_series:
      - {series: 'tideline_shards{job="tideline", instance="a"}', values: 4x10}
      - {series: 'tideline_shards_serving{job="tideline", instance="a"}', values: 3x10}
      - {series: 'tideline_shards_moving{job="tideline", instance="a"}', values: 1x10}
    alert_rule_test:
      - {eval_time: 8m, alertname: TidelineShardsDown, exp_alerts: []}

  - name: a dead member is no broken link, but one that runs is
    interval: 1m
    input_series:
      - {series: 'tideline_members{job="tideline", instance="a"}', values: 3x20}
      - {series: 'tideline_members{job="tideline", instance="b"}', values: 3x20}
      - {series: 'tideline_members{job="tideline", instance="c"}', values: _x10 3x10}
      - {series: 'tideline_members_unreachable{job="tideline", instance="a"}', values: 1x20}
    alert_rule_test:
      - {eval_time: 8m, alertname: TidelineLinkBroken, exp_alerts: []}
      - eval_time: 15m
        alertname: TidelineLinkBroken
        exp_alerts:
          - exp_labels: {severity: warning, job: tideline, instance: a}
            exp_annotations: {summary: "a can't reach a member that is running. `tideline status` names the link."}

  - name: overload takes the word of two nodes, and needn't be unbroken
    interval: 15s
    input_series:
      - {series: 'tideline_overloaded{job="tideline", instance="a"}', values: 1x40}
      - {series: 'tideline_overloaded{job="tideline", instance="b"}', values: 0x20 1 1 1 0 1 1 1 0 1 1 1 0 1 1 1 0}
    alert_rule_test:
      - {eval_time: 5m, alertname: TidelineOverloaded, exp_alerts: []}
      - eval_time: 9m
        alertname: TidelineOverloaded
        exp_alerts:
          - exp_labels: {severity: warning, job: tideline}
            exp_annotations: {summary: "The cluster is overloaded. Lower the load, or add cores, faster disks or nodes."}

  - name: only the leader's opinion makes a node limp
    interval: 1m
    input_series:
      - {series: 'tideline_epoch_store_leader{job="tideline", instance="a"}', values: 0 0 1}
      - {series: 'tideline_member_fault_seconds{job="tideline", instance="a", member="c", fault="slow disk"}', values: 90x2}
    alert_rule_test:
      - {eval_time: 1m, alertname: TidelineNodeLimping, exp_alerts: []}
      - eval_time: 2m
        alertname: TidelineNodeLimping
        exp_alerts:
          - exp_labels: {severity: warning, member: c, fault: slow disk}
            exp_annotations: {summary: c has a fault (slow disk). Other nodes write its shards if the cluster can spare it.}

  - name: a cluster that says nothing at all is critical
    interval: 1m
    input_series:
      - {series: 'up{job="tideline", instance="a"}', values: 0x10 stale}
      - {series: 'up{job="tideline", instance="b"}', values: 1x4 0x5 stale}
    alert_rule_test:
      - {eval_time: 4m, alertname: TidelineClusterDown, exp_alerts: []}
      - eval_time: 8m
        alertname: TidelineClusterDown
        exp_alerts:
          - exp_labels: {severity: critical, job: tideline}
            exp_annotations: {summary: "No node answers. Start them, or check that Prometheus can find them and has a token."}
      - eval_time: 14m
        alertname: TidelineClusterDown
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No node answers. Start them, or check that Prometheus can find them and has a token."}

  - name: a scrub is overdue only beyond its own node's period
    interval: 5m
    input_series:
      - {series: 'tideline_disk_oldest_check_seconds{job="tideline", instance="a"}', values: 100x5}
      - {series: 'tideline_disk_scrub_period_seconds{job="tideline", instance="a"}', values: 200x5}
      - {series: 'tideline_disk_oldest_check_seconds{job="tideline", instance="b"}', values: 100x5}
      - {series: 'tideline_disk_scrub_period_seconds{job="tideline", instance="b"}', values: 50x5}
    alert_rule_test:
      - eval_time: 20m
        alertname: TidelineScrubOverdue
        exp_alerts:
          - exp_labels: {severity: warning, job: tideline, instance: b}
            exp_annotations: {summary: "b may have damage that nobody knows of. Replace no other disk, and raise --scrub-period if its disk is too slow."}

  - name: a certificate's end is a warning, and then critical
    interval: 1m
    input_series:
      - {series: 'tideline_certificate_end_timestamp_seconds{job="tideline", instance="a"}', values: 259500x10}
    alert_rule_test:
      - {eval_time: 1m, alertname: TidelineCertificateEndingSoon, exp_alerts: []}
      - eval_time: 1m
        alertname: TidelineCertificateEnding
        exp_alerts:
          - exp_labels: {severity: warning, job: tideline, instance: a}
            exp_annotations: {summary: "The certificate of a or its authority's ends within 30 days. Renew it with `tideline certs`."}
      - eval_time: 8m
        alertname: TidelineCertificateEndingSoon
        exp_alerts:
          - exp_labels: {severity: critical, job: tideline, instance: a}
            exp_annotations: {summary: "The certificate of a or its authority's ends within 3 days, and then nobody can connect."}

  - name: a namespace's use adds up over the nodes, and one that trims or has no quota is never full
    interval: 1m
    input_series:
      - {series: 'tideline_namespace_used_bytes{job="tideline", instance="a", prefix="orders/*"}', values: 50x10}
      - {series: 'tideline_namespace_used_bytes{job="tideline", instance="b", prefix="orders/*"}', values: 45x10}
      - {series: 'tideline_namespace_quota_bytes{job="tideline", instance="a", prefix="orders/*"}', values: 100x10}
      - {series: 'tideline_namespace_used_bytes{job="tideline", instance="a", prefix="logs/*"}', values: 99x10}
      - {series: 'tideline_namespace_quota_bytes{job="tideline", instance="a", prefix="logs/*"}', values: 100x10}
      - {series: 'tideline_namespace_trims{job="tideline", instance="a", prefix="logs/*"}', values: 1x10}
      - {series: 'tideline_namespace_used_bytes{job="tideline", instance="a", prefix="*"}', values: 99x10}
      - {series: 'tideline_namespace_quota_bytes{job="tideline", instance="a", prefix="*"}', values: 0x10}
    alert_rule_test:
      - eval_time: 8m
        alertname: TidelineNamespaceNearlyFull
        exp_alerts:
          - exp_labels: {severity: warning, job: tideline, prefix: orders/*}
            exp_annotations: {summary: "The namespace orders/* has used over 90% of its quota, beyond which its appends are refused."}

  - name: a long task is no lag, but a long wait is, and so is a handler that never ends
    interval: 1m
    input_series:
      - {series: 'tideline_group_lag_seconds{job="tideline", instance="a", group="long"}', values: 0+60x200}
      - {series: 'tideline_group_running_seconds{job="tideline", instance="a", group="long"}', values: 0+60x200}
      - {series: 'tideline_group_waiting_seconds{job="tideline", instance="a", group="long"}', values: 0x200}
      - {series: 'tideline_group_lag_seconds{job="tideline", instance="a", group="behind"}', values: 0+60x200}
      - {series: 'tideline_group_waiting_seconds{job="tideline", instance="a", group="behind"}', values: 0+60x200}
      - {series: 'tideline_group_lag_seconds{job="tideline", instance="old", group="unsplit"}', values: 0+60x200}
    alert_rule_test:
      - {eval_time: 60m, alertname: TidelineGroupHandlerStuck, exp_alerts: []}
      - eval_time: 60m
        alertname: TidelineGroupLagging
        exp_alerts:
          - exp_labels: {severity: warning, job: tideline, group: behind}
            exp_annotations: {summary: "The group behind is over ten minutes behind. `tideline group pending` shows what waits or fails."}
          - exp_labels: {severity: warning, job: tideline, group: unsplit}
            exp_annotations: {summary: "The group unsplit is over ten minutes behind. `tideline group pending` shows what waits or fails."}
      - eval_time: 190m
        alertname: TidelineGroupHandlerStuck
        exp_alerts:
          - exp_labels: {severity: warning, job: tideline, group: long}
            exp_annotations: {summary: "A handler of the group long has had one event for three hours. `tideline group pending` names its member."}
