# Prometheus alert rules. They expect one job for each cluster, with a name that
# starts with "tideline", which scrapes /metrics on every node.
groups:
  - name: tideline
    rules:
      # The other critical rules need a node that answers.
      - alert: TidelineClusterDown
        expr: max by (job) (up{job=~"tideline.*"}) == 0 or absent(up{job=~"tideline.*"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node answers. Start them, or check that Prometheus can find them and has a token.

      - alert: TidelineShardsDown
        expr: sum by (job) (tideline_shards_serving + tideline_shards_moving) < max by (job) (tideline_shards)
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
        expr: tideline_disk_full == 1 or on (job, instance) tideline_problem{kind="disk_full"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is nearly full. Its shards move away, or refuse events if too few nodes have room. Free some space, set --max-bytes, or add a node."

      - alert: TidelineRefusingAtLimit
        expr: tideline_refusing_at_limit == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is at --max-bytes, and refuses its busiest tenants' events. Raise the limit, or add a node."

      - alert: TidelineNodeDown
        expr: up{job=~"tideline.*"} == 0 or tideline_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready. `tideline status` says what to do."

      - alert: TidelineShortOfReplicas
        expr: sum by (job) (tideline_shards_short_of_replicas) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards have only two replicas that take records, and the next failure could stop them. Mend or add a node."

      - alert: TidelineShortOfZones
        expr: sum by (job) (tideline_shards_short_of_zones) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards are in too few zones, and the loss of one could stop them. Bring back or add a node in the zone that is left out."

      - alert: TidelineCopyBehind
        expr: tideline_behind_seconds > 30
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} may lack over 30 s of writes, which a recovery from its zone alone would lose. See tideline status."

      - alert: TidelineShortOfVoters
        expr: max by (job) (tideline_voters > 0) < 3 or max by (job) (tideline_voters_short_of_zones) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The epoch store has too few voters, or has them in too few zones. `tideline status` says what to do.

      # Members that are down explain as many unreachable ones. Any more are running.
      - alert: TidelineLinkBroken
        expr: tideline_members_unreachable > on (job) group_left () (max by (job) (tideline_members) - count by (job) (tideline_members > 0))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} can't reach a member that is running. `tideline status` names the link."

      # It takes two nodes, because one whose own network is slow finds all the others late.
      - alert: TidelineOverloaded
        expr: count by (job) (avg_over_time(tideline_overloaded[2m]) > 0.5) >= 2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The cluster is overloaded. Lower the load, or add cores, faster disks or nodes.

      - alert: TidelineRepairStuck
        expr: >
          tideline_repair_shards + tideline_repair_backlog > 0
          and delta(tideline_repair_shards[10m]) >= 0 and delta(tideline_repair_backlog[10m]) >= 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not catching up on its copies. Check its disk and --repair-rate."

      - alert: TidelineDiskDamage
        expr: increase(tideline_disk_damage_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged data, which it repairs from its peers. Check the disk."

      - alert: TidelineScrubOverdue
        expr: tideline_disk_oldest_check_seconds > tideline_disk_scrub_period_seconds
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} may have damage that nobody knows of. Replace no other disk, and raise --scrub-period if its disk is too slow."

      # These two cover each kind of problem that has no rule of its own.
      - alert: TidelineCriticalProblem
        expr: tideline_problem{kind=~"split|checkpoint_unusable|archive_damaged"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has the problem {{ $labels.kind }}. `tideline status` says what to do."

      - alert: TidelineProblem
        expr: tideline_problem{severity="warning", kind!="certificate_ending"} == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has had the problem {{ $labels.kind }} for half an hour. `tideline status` says what to do."

      - alert: TidelineMapBehind
        expr: tideline_map_version < on (job) group_left () max by (job) (tideline_map_version offset 2m)
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has an old map, and may lack history. Check its network, and remove no other node."

      - alert: TidelineCertificateEnding
        expr: tideline_certificate_end_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} or its authority's ends within 30 days. Renew it with `tideline certs`."

      - alert: TidelineCertificateEndingSoon
        expr: tideline_certificate_end_timestamp_seconds - time() < 3 * 86400
        labels: {severity: critical}
        annotations:
          summary: "The certificate of {{ $labels.instance }} or its authority's ends within 3 days, and then nobody can connect."

      - alert: TidelineArchiveHeld
        expr: max by (job) (tideline_archive_held) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Expired and removed events stay in the archive. If this is no copy of another cluster, see `tideline archive claim --help`.

      - alert: TidelineTokenExpiring
        expr: min by (job) (tideline_token_expiry_timestamp_seconds) - time() < 7 * 86400
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: A token expires within a week. `tideline token list` shows which. Replace it, and revoke the old one.

      - alert: TidelineNamespaceNearlyFull
        expr: >
          sum by (job, prefix) (tideline_namespace_used_bytes) > 0.9 * max by (job, prefix) (tideline_namespace_quota_bytes > 0)
          unless max by (job, prefix) (tideline_namespace_trims) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The namespace {{ $labels.prefix }} has used over 90% of its quota, beyond which its appends are refused."

      - alert: TidelineNamespaceRefused
        expr: sum by (job, prefix) (rate(tideline_namespace_over_quota_total[5m]) + rate(tideline_namespace_over_rate_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Appends to the namespace {{ $labels.prefix }} are refused for its quota or its rate."

      # A node of 0.4.0 has only the second metric, which counts running tasks too.
      - alert: TidelineGroupLagging
        expr: max by (job, group) (tideline_group_waiting_seconds or tideline_group_lag_seconds) > 600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The group {{ $labels.group }} is over ten minutes behind. `tideline group pending` shows what waits or fails."

      # A member keeps its streams for as long as it lives, even if a handler hangs. Set this above your longest task.
      - alert: TidelineGroupHandlerStuck
        expr: max by (job, group) (tideline_group_running_seconds) > 3 * 3600
        labels: {severity: warning}
        annotations:
          summary: "A handler of the group {{ $labels.group }} has had one event for three hours. `tideline group pending` names its member."

      - alert: TidelineGroupMissedEvents
        expr: sum by (job, group) (tideline_group_gaps) > max_over_time(sum by (job, group) (tideline_group_gaps)[10m:1m] offset 30m)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Events may have been gone before the group {{ $labels.group }} got to them. Unless a recovery or an accepted loss explains it, add members, or retain events for longer."

      - alert: TidelineTimersOverdue
        expr: max by (job) (tideline_timers_overdue_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Some timers are over a minute late. `tideline status` says what they wait for."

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
        expr: max by (member, fault) (tideline_member_fault_seconds{fault!="silent"} and on (job, instance) tideline_epoch_store_leader == 1) > 60
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} has a fault ({{ $labels.fault }}). Other nodes write its shards if the cluster can spare it."

      - alert: TidelineExpiryHeld
        expr: tideline_expiry_held_reason{reason!~"new_writer|clock_margin|absent_node|mass_silence"} == 1
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} holds expiry ({{ $labels.reason }}), so dead instances may stay listed. `tideline status` says what to do."
