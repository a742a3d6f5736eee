# Unit tests for promtool. Each has a series that must fire and a similar one that must not.
rule_files: [../../../docs/examples/prometheus/alerts.yml]
evaluation_interval: 15s

tests:
  - name: a batch alerts after a minute, and not during a handoff
    interval: 15s
    input_series:
      - {series: 'siteshift_problem{site="north", kind="BatchNotReversible", batch="checkout"}', values: 1x8}
      - {series: 'siteshift_problem{site="north", kind="BatchNotReversible", batch="catalog"}', values: 1 1 stale}
      - {series: 'siteshift_problem{site="north", kind="BatchSplit", batch="checkout"}', values: 1x8}
      - {series: 'siteshift_problem{site="ridge", kind="BatchSplit", batch="checkout"}', values: 1x8}
    promql_expr_test:
      - {expr: &firing 'max without (alertstate, severity) (ALERTS{alertstate="firing", job=""})', eval_time: 45s}
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="SiteshiftBatchNotReversible", batch="checkout"}', value: 1}
          - {labels: '{alertname="SiteshiftBatchSplit", batch="checkout"}', value: 1}

  - name: shedding alerts while it lasts, and not after one burst
    interval: 15s
    input_series:
      - {series: 'siteshift_proxy_shed_calls_total{site="north", service="search", priority="ordinary"}', values: 0+100x8}
      - {series: 'siteshift_proxy_shed_calls_total{site="north", service="orders", priority="ordinary"}', values: 0 100x7}
    promql_expr_test:
      - expr: *firing
        eval_time: 75s
        exp_samples: [{labels: '{alertname="SiteshiftServiceOverloaded", site="north", service="search"}', value: 1}]

  - name: a release alerts if two scrapes see it
    interval: 15s
    input_series:
      - {series: 'siteshift_replica_release_open{site="north", node="a", resource="orders"}', values: 1 1}
      - {series: 'siteshift_replica_release_open{site="north", node="a", resource="payments"}', values: 0 1}
      - {series: 'siteshift_problem{site="north", kind="ReleaseStuck", resource="orders"}', values: 1 1}
      - {series: 'siteshift_problem{site="north", kind="ResourceNotWritable", resource="carts"}', values: 1 1}
      - {series: 'siteshift_problem{site="north", kind="ResourceNotWritable", resource="payments"}', values: _ 1}
    promql_expr_test:
      - expr: *firing
        eval_time: 15s
        exp_samples:
          - {labels: '{alertname="SiteshiftReleaseStuck", site="north", resource="orders"}', value: 1}
          - {labels: '{alertname="SiteshiftResourceNotWritable", site="north", resource="orders"}', value: 1}
          - {labels: '{alertname="SiteshiftResourceNotWritable", site="north", resource="carts"}', value: 1}

  - name: lag and a missing replica alert after two minutes
    interval: 15s
    input_series:
      - {series: 'siteshift_problem{site="north", kind="ReplicationLag", resource="orders"}', values: 1x8}
      - {series: 'siteshift_problem{site="ridge", kind="RedundancyLost", resource="payments"}', values: 1x8}
      - {series: 'siteshift_problem{site="north", kind="RedundancyLost", resource="payments"}', values: 1x4 stale}
    promql_expr_test:
      - {expr: *firing, eval_time: 105s}
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="SiteshiftReplicationLag", resource="orders"}', value: 1}
          - {labels: '{alertname="SiteshiftRedundancyLost", site="ridge", resource="payments"}', value: 1}
    alert_rule_test:
      - alertname: SiteshiftReplicationLag
        eval_time: 2m
        exp_alerts:
          - exp_labels: {resource: orders, severity: warning}
            exp_annotations:
              summary: orders does not replicate to the other site, or lags by more than 30 s.
              runbook: docs/operations/incidents.md#siteshiftreplicationlag

  - name: failing calls alert with their own severity, and one unhealthy instance does not
    interval: 15s
    input_series:
      - {series: 'siteshift_problem{site="north", kind="CallsFailing", severity="critical", batch="checkout"}', values: 1x8}
      - {series: 'siteshift_problem{site="north", kind="ServiceDegraded", severity="warning", batch="checkout"}', values: 1x8}
    alert_rule_test:
      - {alertname: SiteshiftProblem, eval_time: 15s}
      - alertname: SiteshiftProblem
        eval_time: 30s
        exp_alerts:
          - exp_labels: {kind: CallsFailing, batch: checkout, severity: critical}
            exp_annotations:
              summary: CallsFailing in batch checkout. `siteshift status` gives the next action.
              runbook: docs/operations/incidents.md#siteshiftproblem

  - name: a slow host alerts once with its name, unless it recovers at once
    interval: 15s
    input_series:
      - {series: 'siteshift_problem{site="north", kind="HostSlow", severity="warning", resource="orders", host="north-data-1"}', values: 1x8}
      - {series: 'siteshift_problem{site="north", kind="HostSlow", severity="warning", resource="carts", host="north-data-1"}', values: 1x8}
      - {series: 'siteshift_problem{site="north", kind="HostSlow", severity="warning", resource="carts", host="north-data-2"}', values: 1 1 stale}
    alert_rule_test:
      - alertname: SiteshiftProblem
        eval_time: 30s
        exp_alerts:
          - exp_labels: {kind: HostSlow, host: north-data-1, severity: warning}
            exp_annotations:
              summary: HostSlow on north-data-1. `siteshift status` gives the next action.
              runbook: docs/operations/incidents.md#siteshiftproblem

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

  - name: a webhook alerts after five minutes of failures
    interval: 15s
    input_series:
      - {series: 'siteshift_webhook_failing_seconds{site="north", destination="payments"}', values: 1+15x20}
      - {series: 'siteshift_webhook_failing_seconds{site="north", destination="search"}', values: 1 16 0x18}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="SiteshiftWebhookFailing", site="north", destination="payments"}', value: 1}

  - name: a delay or a backlog alerts after a minute, and that of a handoff does not
    interval: 15s
    input_series:
      - {series: 'siteshift_resource_delay_seconds{resource="orders"}', values: 3x8}
      - {series: 'siteshift_resource_delay_seconds{resource="carts"}', values: 0.2x8}
      - {series: 'siteshift_resource_backlog{resource="carts"}', values: 1x8}
      - {series: 'siteshift_resource_delay_seconds{resource="payments"}', values: 0 0 0 2 2 0 0 0}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="SiteshiftResourceSlow", resource="orders"}', value: 1}
          - {labels: '{alertname="SiteshiftResourceSlow", resource="carts"}', value: 1}
