# Prometheus alert rules. They expect one job for each cluster, with a name that
# starts with "tideline", which scrapes /metrics on every node.
groups:
  - name: tideline
    rules:
      - alert: TidelineShardsDown
        expr: sum by (job) (tideline_shards_serving) < max by (job) (tideline_shards)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Some shards take no writes. `tideline status` says what they wait for.

      - alert: TidelineNoQuorum
        expr: max by (job) (tideline_ready) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node can reach the epoch store, so no shard can fail over. Bring back the nodes that are down.

      - alert: TidelineRecordsLost
        expr: max by (job) (tideline_losses) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node has a copy of some records. Bring back a disk, or run `tideline accept-loss`.

      - alert: TidelineDiskFull
        expr: tideline_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses events. Free some space, set --max-bytes, or add a node."

      - alert: TidelineNodeDown
        expr: up{job=~"tideline.*"} == 0 or tideline_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready. `tideline status` says what to do."

      - alert: TidelineShortOfReplicas
        expr: max by (job) (tideline_shards_short_of_replicas) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards run on two replicas, and the next failure would stop them. Add or bring back a node."

      - alert: TidelineRepairStuck
        expr: tideline_repair_backlog > 0 and delta(tideline_repair_backlog[10m]) >= 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not catching up on its copies. Check its disk and --repair-rate."

      - alert: TidelineDiskDamage
        expr: increase(tideline_disk_damage_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged data, which it repairs from its peers. Check the disk."

      - alert: TidelineSlowCommits
        expr: histogram_quantile(0.99, rate(tideline_commit_wait_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One write in 100 at {{ $labels.instance }} waits over 100 ms. Check disks, CPU and the network."

      - alert: TidelineEpochsFlapping
        expr: max by (job) (delta(tideline_epochs[5m]) / tideline_shards) > 10
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Shards keep changing writers. Look for an overloaded node or a bad link, or raise --suspicion.

      - alert: TidelineNodeLimping
        expr: max by (member, fault) (tideline_member_fault_seconds{fault!="silent"}) > 60
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} has a fault ({{ $labels.fault }}). Other nodes take its shards if they can."

      - alert: TidelineExpiryHeld
        expr: tideline_expiry_held_reason == 1
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} holds expiry ({{ $labels.reason }}), so dead instances may stay listed. `tideline status` says what to do."
