# Alert rules for siteshift. They need the labels site, role and node, which /targets supplies.
groups:
  - name: siteshift
    rules:
      - alert: SiteshiftBatchNotReversible
        expr: min by (batch) (siteshift_batch_reversible) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A rollback of batch {{ $labels.batch }} would not complete now."
          runbook: docs/incidents.md#siteshiftbatchnotreversible

      - alert: SiteshiftBatchSplit
        expr: max by (batch) (siteshift_batch_state{state="split"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A resource of batch {{ $labels.batch }} is not at the site that its weight implies."
          runbook: docs/incidents.md#siteshiftbatchsplit

      # Agents export this, so it fires without a control node.
      - alert: SiteshiftReleaseStuck
        expr: max by (site, resource) (siteshift_replica_release_open) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} has released {{ $labels.resource }} and has no verdict. Its writes may be held."
          runbook: docs/incidents.md#siteshiftreleasestuck

      - alert: SiteshiftResourceNotWritable
        expr: |
          max by (site, resource) (siteshift_resource_owned) == 1
          unless on (resource) siteshift_replica_writable == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No replica of {{ $labels.resource }} at site {{ $labels.site }} accepts writes."
          runbook: docs/incidents.md#siteshiftresourcenotwritable

      # A resource that is being seeded lags by design.
      - alert: SiteshiftReplicationLag
        expr: |
          max by (resource) (siteshift_replication_lag_seconds) > 30
          unless on (resource) (siteshift_replica_copies > 0 and on (resource) siteshift_replication_streaming == 0)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The other site is {{ $value | humanizeDuration }} behind the primary of {{ $labels.resource }}."
          runbook: docs/incidents.md#siteshiftreplicationlag

      # A site that does not own the resource is exempt while it is being seeded.
      - alert: SiteshiftRedundancyLost
        expr: |
          max by (site, resource) (siteshift_resource_healthy_replicas < siteshift_resource_replicas)
          unless on (site, resource) (siteshift_resource_owned == 0 and on (resource) siteshift_replica_copies > 0)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.resource }} has only {{ $value }} healthy replicas at site {{ $labels.site }}."
          runbook: docs/incidents.md#siteshiftredundancylost

      - alert: SiteshiftLinkDown
        expr: max by (site) (siteshift_link_up) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} cannot reach the control nodes of the other site."
          runbook: docs/incidents.md#siteshiftlinkdown

      # Prometheus has no targets if it starts while every control node is down.
      - alert: SiteshiftControlQuorumLost
        expr: |
          count by (site) (up{job="siteshift", role="control"}) unless on (site) siteshift_ready{role="control"} == 1
          or absent(up{job="siteshift"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No reachable control node of site {{ $labels.site }} has a quorum. Failovers and handoffs wait."
          runbook: docs/incidents.md#siteshiftcontrolquorumlost

      - alert: SiteshiftNodeDown
        expr: max by (site, role, node) (up{job="siteshift"}) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.node }}."
          runbook: docs/incidents.md#siteshiftnodedown

      - alert: SiteshiftCredentialExpiring
        expr: max by (holder) (siteshift_credential_expiry_timestamp_seconds) - time() < 7 * 24 * 3600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The credential of {{ $labels.holder }} expires within 7 days."
          runbook: docs/incidents.md#siteshiftcredentialexpiring
