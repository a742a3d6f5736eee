# Unit tests for promtool. Each has a series that must fire and a similar one that must not.
rule_files: [../../../docs/examples/prometheus/alerts.yml]
evaluation_interval: 15s

tests:
  - name: a batch alerts after a minute, and not during a handoff
    interval: 15s
    input_series:
      - {series: 'siteshift_batch_reversible{site="north", batch="checkout"}', values: 0x8}
      - {series: 'siteshift_batch_reversible{site="ridge", batch="checkout"}', values: 1x8}
      - {series: 'siteshift_batch_reversible{site="north", batch="catalog"}', values: 1 1 1 0 0 1x3}
      - {series: 'siteshift_batch_state{site="north", batch="checkout", state="split"}', values: 1x8}
      - {series: 'siteshift_batch_state{site="north", batch="catalog", state="shifting"}', values: 1x8}
    promql_expr_test:
      - {expr: &firing 'max without (alertstate, severity) (ALERTS{alertstate="firing", job=""})', eval_time: 45s}
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="SiteshiftBatchNotReversible", batch="checkout"}', value: 1}
          - {labels: '{alertname="SiteshiftBatchSplit", batch="checkout"}', value: 1}

  - name: a release alerts if two scrapes see it
    interval: 15s
    input_series:
      - {series: 'siteshift_replica_release_open{site="north", node="a", resource="orders"}', values: 1 1}
      - {series: 'siteshift_replica_release_open{site="north", node="a", resource="payments"}', values: 0 1}
      - {series: 'siteshift_resource_owned{site="north", resource="orders"}', values: 1 1}
      - {series: 'siteshift_resource_owned{site="north", resource="payments"}', values: 1 1}
      - {series: 'siteshift_resource_owned{site="north", resource="moved"}', values: 0 0}
      - {series: 'siteshift_replica_writable{site="north", node="a", resource="payments"}', values: 1 0}
    promql_expr_test:
      - expr: *firing
        eval_time: 15s
        exp_samples:
          - {labels: '{alertname="SiteshiftReleaseStuck", site="north", resource="orders"}', value: 1}
          - {labels: '{alertname="SiteshiftResourceNotWritable", site="north", resource="orders"}', value: 1}

  - name: lag alerts unless the other site is being seeded
    interval: 15s
    input_series:
      - {series: 'siteshift_replication_lag_seconds{node="a", resource="orders"}', values: 90x8}
      - {series: 'siteshift_replication_streaming{node="a", resource="orders"}', values: 1x8}
      - {series: 'siteshift_replica_copies{node="a", resource="orders"}', values: 1x8}
      - {series: 'siteshift_replication_lag_seconds{node="a", resource="payments"}', values: 29x8}
      - {series: 'siteshift_replication_lag_seconds{node="a", resource="seeded"}', values: 9000x8}
      - {series: 'siteshift_replication_streaming{node="a", resource="seeded"}', values: 0x8}
      - {series: 'siteshift_replica_copies{node="b", resource="seeded"}', values: 1x8}
    alert_rule_test:
      - {alertname: SiteshiftReplicationLag, eval_time: 105s}
      - alertname: SiteshiftReplicationLag
        eval_time: 2m
        exp_alerts:
          - exp_labels: {resource: orders, severity: warning}
            exp_annotations:
              summary: The other site is 1m 30s behind the primary of orders.
              runbook: docs/incidents.md#siteshiftreplicationlag

  - name: a missing replica alerts at either site, except at one that is being seeded
    interval: 15s
    input_series:
      - {series: 'siteshift_resource_owned{site="north", resource="orders"}', values: 1x8}
      - {series: 'siteshift_resource_replicas{site="north", resource="orders"}', values: 3x8}
      - {series: 'siteshift_resource_healthy_replicas{site="north", resource="orders"}', values: 2x8}
      - {series: 'siteshift_replica_writable{site="north", resource="orders"}', values: 1x8}
      - {series: 'siteshift_replica_copies{site="north", resource="orders"}', values: 1x8}
      - {series: 'siteshift_resource_owned{site="ridge", resource="orders"}', values: 0x8}
      - {series: 'siteshift_resource_replicas{site="ridge", resource="orders"}', values: 3x8}
      - {series: 'siteshift_resource_healthy_replicas{site="ridge", resource="orders"}', values: 0x8}
      - {series: 'siteshift_resource_owned{site="ridge", resource="payments"}', values: 0x8}
      - {series: 'siteshift_resource_replicas{site="ridge", resource="payments"}', values: 3x8}
      - {series: 'siteshift_resource_healthy_replicas{site="ridge", resource="payments"}', values: 2x8}
    promql_expr_test:
      - {expr: *firing, eval_time: 105s}
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="SiteshiftRedundancyLost", site="north", resource="orders"}', value: 1}
          - {labels: '{alertname="SiteshiftRedundancyLost", site="ridge", resource="payments"}', value: 1}

  - name: one control node that is down leaves the quorum and the link
    interval: 15s
    input_series:
      - {series: 'up{job="siteshift", site="north", role="control", node="a"}', values: 0x8}
      - {series: 'up{job="siteshift", site="north", role="control", node="b"}', values: 1x8}
      - {series: 'siteshift_ready{site="north", role="control", node="b"}', values: 1x8}
      - {series: 'siteshift_link_up{site="north", node="b"}', values: 1x8}
      - {series: 'up{job="siteshift", site="ridge", role="control", node="c"}', values: 1x8}
      - {series: 'siteshift_ready{site="ridge", role="control", node="c"}', values: 0x8}
      - {series: 'siteshift_ready{site="ridge", role="proxy", node="d"}', values: 1x8}
      - {series: 'siteshift_link_up{site="ridge", node="c"}', values: 0x8}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="SiteshiftNodeDown", site="north", role="control", node="a"}', value: 1}
          - {labels: '{alertname="SiteshiftControlQuorumLost", site="ridge"}', value: 1}
          - {labels: '{alertname="SiteshiftLinkDown", site="ridge"}', value: 1}

  - name: a Prometheus without targets alerts
    interval: 15s
    promql_expr_test:
      - expr: max by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: [{labels: '{alertname="SiteshiftControlQuorumLost"}', value: 1}]
