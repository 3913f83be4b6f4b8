# Prometheus alert rules, for one cluster scraped under the job "verdict".
# "critical" means that callers are being refused, or will be after one more failure.
groups:
  - name: verdict
    rules:
      - alert: VerdictConflictingDecisions
        expr: max(verdict_conflicting_slots) > 0
        labels: {severity: critical}
        annotations:
          summary: Some slots were decided more than once, and callers may have acted on each decision.
          description: Those slots are refused. 'verdict conflicts' lists them, and 'verdict recover' keeps one decision of each.

      # A node reports only its own groups, so a group that no node reports counts as stopped. The groups cannot
      # be counted during an upgrade from 0.2.0, whose nodes do not name theirs.
      - record: verdict_spare_voters
        labels: {job: verdict, instance: unreported groups}
        expr: |
          vector(-1)
            unless count(count by (group) (verdict_group_voters)) >= max(verdict_groups)
            unless count(verdict_records unless verdict_groups)

      - alert: VerdictGroupsStopped
        expr: min(verdict_spare_voters) < 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: A node reaches no majority in some of its groups, or no node reports on some groups.
          description: Either they have stopped or nodes are cut off. 'verdict status' says which, and what to do.

      - alert: VerdictWaitingAfterReboot
        expr: max(verdict_groups_in_doubt) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Some groups have stopped, because nodes have rebooted while another is missing.
          description: A rebooted disk may have been rolled back, so they wait for every node. Start or reconnect the missing one, or run 'verdict node lost' if it is gone for good. Or run 'verdict node vouch' for rebooted nodes whose disks are certainly current, until a majority votes. 'verdict status' names them.

      - alert: VerdictOneFailureFromStopping
        expr: min(verdict_spare_voters) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Some groups are down to a bare majority.
          description: Bring a node back, and stop no other unless 'verdict status --can-stop' allows it.

      - alert: VerdictRefusing
        expr: sum(rate(verdict_requests_total{outcome=~"unavailable|overloaded"}[2m])) / sum(rate(verdict_requests_total[2m])) > 0.01
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests are refused."
          description: The dashboard's outcomes tell unavailable groups from overloaded nodes.

      - alert: VerdictDiskFull
        expr: verdict_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not vote, for its disk is full."
          description: Make room. The other nodes hold as much, and may be next.

      - alert: VerdictDiskHung
        expr: verdict_disk_hung == 1
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not vote, for its disk has hung."
          description: Mend or replace the disk. Until then its groups survive one failure fewer.

      - alert: VerdictNodeDown
        expr: up{job="verdict"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          description: Start it again, even on an empty disk, or run 'verdict node replace'.

      - alert: VerdictNotHealing
        expr: max(verdict_healing_state{state=~"held|stuck"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Dead nodes keep their seats, because healing holds off or is stuck.
          description: The line "healing" of 'verdict status' says why, and what to do.

      - alert: VerdictGroupsShort
        expr: max(verdict_groups_short) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Some groups have lacked a voter for half an hour.
          description: A node is down, cut off or still catching up; 'verdict status' shows which.

      - alert: VerdictCatchUpStuck
        expr: sum without (state) (verdict_replicas{state=~"blank|unknown|behind"}) > 0 and rate(verdict_copied_records_total[5m]) < 100
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has replicas that do not vote, and are hardly copying."
          description: Its /readyz and its log say what they wait for.

      - alert: VerdictSlowDecisions
        expr: histogram_quantile(0.99, sum by (le) (rate(verdict_request_duration_seconds_bucket{operation="propose"}[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One proposal in a hundred waits {{ $value | humanizeDuration }} or more."
          description: Look at the flushes and the processor on the dashboard.

      - alert: VerdictSlowDisk
        expr: histogram_quantile(0.99, rate(verdict_flush_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Flushes take {{ $value | humanizeDuration }} on {{ $labels.instance }}."
          description: Callers do not wait for it while three others are quick. Replace the disk before that changes.

      - alert: VerdictFiltersOutgrowMemory
        expr: verdict_store_filter_wanted_bytes > 0.9 * verdict_store_filter_limit_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has too little memory for its records, or soon will."
          description: Beyond the limit, each new slot costs a read of the disk. Give the node more memory, or add nodes.

      - alert: VerdictPeersRefused
        expr: increase(verdict_peer_refusals_total[5m]) > 0 or increase(verdict_malformed_messages_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing what reaches its peer port."
          description: Its log says why, such as another release's protocol or another cluster's file.

      - alert: VerdictCertificateExpiring
        expr: verdict_certificate_remaining_seconds < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          description: The other nodes will then refuse it. Run 'verdict certs --renew' and copy the new file; no restart is needed.
