# Scrapes every node of the inventory. List the control nodes of the site at which Prometheus runs.
# Add ?site=NAME to each URL to scrape only one site's nodes.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: siteshift
    scheme: https
    tls_config: &credential
      ca_file: siteshift-monitor/ca.pem
      cert_file: siteshift-monitor/credential.pem
      key_file: siteshift-monitor/credential.pem
      server_name: node.siteshift.invalid
    http_sd_configs:
      - {url: "https://10.1.0.1:7400/targets", tls_config: *credential}
      - {url: "https://10.1.0.2:7400/targets", tls_config: *credential}
      - {url: "https://10.1.0.3:7400/targets", tls_config: *credential}
