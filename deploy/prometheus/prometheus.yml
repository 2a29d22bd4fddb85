# A configuration to start from. Give each swarm a Prometheus, or a copy of the
# rules, of its own: two swarms' epochs would look like a fork.
global:
  scrape_interval: 30s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: tideline
    # Beyond loopback, with a token of the read role:
    # scheme: https
    # tls_config: {ca_file: /etc/prometheus/api-authority.crt}
    # authorization: {credentials_file: /etc/prometheus/tideline.token}
    static_configs:
      - targets: ["127.0.0.1:7400", "127.0.0.1:7401", "127.0.0.1:7402"] # as `tideline dev` runs them
