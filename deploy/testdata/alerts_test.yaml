# For "promtool test rules". These are the alerts that killing nodes does not raise. Each has
# a node a that earns it, a node b that only comes near, and a time at which it is too early.
rule_files: [../alerts.yaml]
tests:
  - name: every node of one group dies and returns, and then the whole cluster dies
    interval: 1m
    input_series:
      - {series: 'verdict_groups{instance="a"}', values: 2 2 2 2 2 stale}
      - {series: 'verdict_group_voters{instance="a", group="0"}', values: 5 5 5 5 5 stale}
      - {series: 'verdict_spare_voters{instance="a"}', values: 2 2 2 2 2 stale}
      - {series: 'verdict_group_voters{instance="b", group="1"}', values: 5 5 stale _ 5 stale}
    promql_expr_test:
      - {expr: min(verdict_spare_voters), eval_time: 3m, exp_samples: [{value: -1}]}
      - {expr: min(verdict_spare_voters), eval_time: 4m, exp_samples: [{value: 2}]}
    alert_rule_test:
      - {alertname: VerdictGroupsStopped, eval_time: 1m}
      - alertname: VerdictGroupsStopped
        eval_time: 3m
        exp_alerts: &stopped
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: A node reaches no majority in some of its groups, or no node reports on some groups.
              description: Either they have stopped or nodes are cut off. 'verdict status' says which, and what to do.
      - {alertname: VerdictGroupsStopped, eval_time: 4m}
      - {alertname: VerdictGroupsStopped, eval_time: 6m, exp_alerts: *stopped}

  - name: a node of 0.2.0 does not name its groups
    interval: 1m
    input_series:
      - {series: 'verdict_groups{instance="a"}', values: 2 2 2}
      - {series: 'verdict_group_voters{instance="a", group="0"}', values: 5 5 5}
      - {series: 'verdict_records{instance="b"}', values: 9 9 9}
    alert_rule_test:
      - {alertname: VerdictGroupsStopped, eval_time: 2m}

  - name: one node finds a slot decided twice, and the cluster is recovered
    interval: 1m
    input_series:
      - {series: 'verdict_conflicting_slots{instance="a"}', values: 0 1 0}
      - {series: 'verdict_conflicting_slots{instance="b"}', values: 0 0 0}
    alert_rule_test:
      - {alertname: VerdictConflictingDecisions, eval_time: 0m}
      - alertname: VerdictConflictingDecisions
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Some slots were decided more than once, and callers may have acted on each decision.
              description: Those slots are refused. 'verdict conflicts' lists them, and 'verdict recover' keeps one decision of each.
      - {alertname: VerdictConflictingDecisions, eval_time: 2m}

  - name: rebooted nodes wait for one whose disk has hung, until it is mended
    interval: 1m
    input_series:
      - {series: 'verdict_groups_in_doubt{instance="a"}', values: 0 200 200 0}
      - {series: 'verdict_disk_hung{instance="a"}', values: 0 0 0 0}
      - {series: 'verdict_disk_hung{instance="e"}', values: 0 1 1 0}
    alert_rule_test:
      - {alertname: VerdictWaitingAfterReboot, eval_time: 1m}
      - alertname: VerdictWaitingAfterReboot
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Some groups have stopped, because nodes have rebooted while another is missing.
              description: A rebooted disk may have been rolled back, so they wait for every node. Start or reconnect the missing one, or run 'verdict node lost' if it is gone for good. Or run 'verdict node vouch' for rebooted nodes whose disks are certainly current, until a majority votes. 'verdict status' names them.
      - alertname: VerdictDiskHung
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, instance: e}
            exp_annotations:
              summary: e does not vote, for its disk has hung.
              description: Mend or replace the disk. Until then its groups survive one failure fewer.
      - {alertname: VerdictWaitingAfterReboot, eval_time: 3m}
      - {alertname: VerdictDiskHung, eval_time: 3m}

  - name: a disk fills, and room is made
    interval: 1m
    input_series:
      - {series: 'verdict_disk_full{instance="a"}', values: 0 1 0}
      - {series: 'verdict_disk_full{instance="b"}', values: 0 0 0}
    alert_rule_test:
      - {alertname: VerdictDiskFull, eval_time: 0m}
      - alertname: VerdictDiskFull
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: a does not vote, for its disk is full.
              description: Make room. The other nodes hold as much, and may be next.
      - {alertname: VerdictDiskFull, eval_time: 2m}

  - name: one flush in fifty is slow, against one in two hundred
    interval: 1m
    input_series:
      - {series: 'verdict_flush_seconds_bucket{instance="a", le="0.0512"}', values: 0+980x20}
      - {series: 'verdict_flush_seconds_bucket{instance="a", le="0.2048"}', values: 0+980x20}
      - {series: 'verdict_flush_seconds_bucket{instance="a", le="0.4096"}', values: 0+1000x20}
      - {series: 'verdict_flush_seconds_bucket{instance="a", le="+Inf"}', values: 0+1000x20}
      - {series: 'verdict_flush_seconds_bucket{instance="b", le="0.0512"}', values: 0+995x20}
      - {series: 'verdict_flush_seconds_bucket{instance="b", le="0.4096"}', values: 0+1000x20}
      - {series: 'verdict_flush_seconds_bucket{instance="b", le="+Inf"}', values: 0+1000x20}
    alert_rule_test:
      - {alertname: VerdictSlowDisk, eval_time: 9m}
      - alertname: VerdictSlowDisk
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: Flushes take 307.2ms on a.
              description: Callers do not wait for it while three others are quick. Replace the disk before that changes.

  - name: reads wait all along, as they were asked to, and after twenty minutes proposals wait too
    interval: 1m
    input_series:
      - {series: 'verdict_request_duration_seconds_bucket{operation="wait", le="0.064"}', values: 0x40}
      - {series: 'verdict_request_duration_seconds_bucket{operation="wait", le="0.256"}', values: 0x40}
      - {series: 'verdict_request_duration_seconds_bucket{operation="wait", le="+Inf"}', values: 0+1000x40}
      - {series: 'verdict_request_duration_seconds_bucket{operation="propose", le="0.064"}', values: 0+1000x20 20980+980x19}
      - {series: 'verdict_request_duration_seconds_bucket{operation="propose", le="0.256"}', values: 0+1000x40}
      - {series: 'verdict_request_duration_seconds_bucket{operation="propose", le="+Inf"}', values: 0+1000x40}
    alert_rule_test:
      - {alertname: VerdictSlowDecisions, eval_time: 29m}
      - alertname: VerdictSlowDecisions
        eval_time: 38m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: One proposal in a hundred waits 160ms or more.
              description: Look at the flushes and the processor on the dashboard.

  - name: peers are refused without end, or garbled without end, against a single refusal
    interval: 1m
    input_series:
      - {series: 'verdict_peer_refusals_total{instance="a", reason="version"}', values: 0+60x20}
      - {series: 'verdict_peer_refusals_total{instance="b", reason="version"}', values: 0 1x19}
      - {series: 'verdict_malformed_messages_total{instance="c"}', values: 0+1x20}
    alert_rule_test:
      - {alertname: VerdictPeersRefused, eval_time: 9m}
      - alertname: VerdictPeersRefused
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, reason: version}
            exp_annotations:
              summary: a keeps refusing what reaches its peer port.
              description: &why Its log says why, such as another release's protocol or another cluster's file.
          - exp_labels: {severity: warning, instance: c}
            exp_annotations:
              summary: c keeps refusing what reaches its peer port.
              description: *why

  - name: a certificate goes from 31 days to 29, beside a node without TLS
    interval: 1m
    input_series:
      - {series: 'verdict_certificate_remaining_seconds{instance="a"}', values: 2678400 2505600}
      - {series: 'verdict_certificate_remaining_seconds{instance="b"}', values: Inf Inf}
    alert_rule_test:
      - {alertname: VerdictCertificateExpiring, eval_time: 0m}
      - alertname: VerdictCertificateExpiring
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: The certificate of a expires in 29d 0h 0m 0s.
              description: The other nodes will then refuse it. Run 'verdict certs --renew' and copy the new file; no restart is needed.

  - name: the filters of one node come near their limit
    interval: 1m
    input_series:
      - {series: 'verdict_store_filter_wanted_bytes{instance="a"}', values: 91x15}
      - {series: 'verdict_store_filter_wanted_bytes{instance="b"}', values: 89x15}
      - {series: 'verdict_store_filter_limit_bytes{instance="a"}', values: 100x15}
      - {series: 'verdict_store_filter_limit_bytes{instance="b"}', values: 100x15}
    alert_rule_test:
      - {alertname: VerdictFiltersOutgrowMemory, eval_time: 9m}
      - alertname: VerdictFiltersOutgrowMemory
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: a has too little memory for its records, or soon will.
              description: Beyond the limit, each new slot costs a read of the disk. Give the node more memory, or add nodes.

  - name: healing holds off for twenty minutes, and then moves seats
    interval: 1m
    input_series:
      - {series: 'verdict_healing_state{instance="a", state="held"}', values: 1x20 0x20}
      - {series: 'verdict_healing_state{instance="a", state="moving"}', values: 0x20 1x20}
    alert_rule_test:
      - {alertname: VerdictNotHealing, eval_time: 14m}
      - alertname: VerdictNotHealing
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Dead nodes keep their seats, because healing holds off or is stuck.
              description: The line "healing" of 'verdict status' says why, and what to do.
      - {alertname: VerdictNotHealing, eval_time: 40m}
