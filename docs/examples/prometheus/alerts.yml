# Alert rules for siteshift. They need the labels site, role and node, which /targets supplies.
# siteshift_problem holds the problems that `siteshift status` lists. The other rules work without a leader.
groups:
  - name: siteshift
    rules:
      - alert: SiteshiftBatchNotReversible
        expr: max by (batch) (siteshift_problem{kind="BatchNotReversible"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A rollback of batch {{ $labels.batch }} would not complete now."
          runbook: docs/operations/incidents.md#siteshiftbatchnotreversible

      - alert: SiteshiftBatchSplit
        expr: max by (batch) (siteshift_problem{kind="BatchSplit"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A resource of batch {{ $labels.batch }} is not at the site that its weight implies."
          runbook: docs/operations/incidents.md#siteshiftbatchsplit

      # Agents export this, so it fires without a control node.
      - alert: SiteshiftReleaseStuck
        expr: max by (site, resource) (siteshift_replica_release_open) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} has released {{ $labels.resource }} and has no verdict. Its writes may be held."
          runbook: docs/operations/incidents.md#siteshiftreleasestuck

      - alert: SiteshiftResourceNotWritable
        expr: max by (site, resource) (siteshift_problem{kind=~"ResourceNotWritable|ReleaseStuck"})
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No replica of {{ $labels.resource }} at site {{ $labels.site }} accepts writes."
          runbook: docs/operations/incidents.md#siteshiftresourcenotwritable

      - alert: SiteshiftReplicationLag
        expr: max by (resource) (siteshift_problem{kind="ReplicationLag"})
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.resource }} does not replicate to the other site, or lags by more than 30 s."
          runbook: docs/operations/incidents.md#siteshiftreplicationlag

      - alert: SiteshiftRedundancyLost
        expr: max by (site, resource) (siteshift_problem{kind="RedundancyLost"})
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.resource }} has an unhealthy replica at site {{ $labels.site }}."
          runbook: docs/operations/incidents.md#siteshiftredundancylost

      # The metric supplies the label severity.
      - alert: SiteshiftProblem
        expr: |
          max by (kind, severity, batch, host) (siteshift_problem{
            kind=~"ProxiesDown|StateUnverified|ServiceDown|RoutingDiverged|CallsFailing|BatchRolledBack|Spillover|BatchBlocked|HostSlow|DiskFull"
          })
        for: 30s
        annotations:
          summary: "{{ $labels.kind }}{{ with $labels.batch }} in batch {{ . }}{{ end }}{{ with $labels.host }} on {{ . }}{{ end }}. `siteshift status` gives the next action."
          runbook: docs/operations/incidents.md#siteshiftproblem

      - alert: SiteshiftServiceOverloaded
        expr: sum by (site, service) (rate(siteshift_proxy_shed_calls_total[1m])) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The proxies of site {{ $labels.site }} shed {{ $value | humanize }} calls a second to {{ $labels.service }}."
          runbook: docs/operations/incidents.md#siteshiftserviceoverloaded

      - alert: SiteshiftResourceSlow
        expr: max by (resource) (siteshift_resource_delay_seconds > 1 or siteshift_resource_backlog == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The clients of {{ $labels.resource }} have a backlog, or wait for more than 1 s."
          runbook: docs/operations/incidents.md#siteshiftresourceslow

      - alert: SiteshiftLinkDown
        expr: max by (site) (siteshift_link_up) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} cannot reach the control nodes of the other site."
          runbook: docs/operations/incidents.md#siteshiftlinkdown

      # Prometheus has no targets if it starts while every control node is down.
      - alert: SiteshiftControlQuorumLost
        expr: |
          count by (site) (up{job="siteshift", role="control"}) unless on (site) siteshift_ready{role="control"} == 1
          or absent(up{job="siteshift"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No reachable control node of site {{ $labels.site }} has a quorum. Failovers and handoffs wait."
          runbook: docs/operations/incidents.md#siteshiftcontrolquorumlost

      - alert: SiteshiftNodeDown
        expr: max by (site, role, node) (up{job="siteshift"}) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.node }}."
          runbook: docs/operations/incidents.md#siteshiftnodedown

      - alert: SiteshiftCredentialExpiring
        expr: max by (holder) (siteshift_credential_expiry_timestamp_seconds) - time() < 7 * 24 * 3600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The credential of {{ $labels.holder }} expires within 7 days."
          runbook: docs/operations/incidents.md#siteshiftcredentialexpiring

      - alert: SiteshiftWebhookFailing
        expr: max by (site, destination) (siteshift_webhook_failing_seconds) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The webhook of {{ $labels.destination }} does not accept the requests of site {{ $labels.site }}."
          runbook: docs/operations/incidents.md#siteshiftwebhookfailing
