# What to add to Prometheus's configuration. The rules expect one job for each cluster.
rule_files:
  - alerts.yml

scrape_configs:
  - job_name: abreast
    scrape_interval: 5s
    basic_auth: { username: monitor, password_file: abreast-password }
    # If the nodes have certificates, their HTTP port speaks only TLS. Then add these two lines, with a
    # copy of their authority's certificate, and name the targets as their certificates do.
    # scheme: https
    # tls_config: { ca_file: abreast-ca.pem }
    static_configs:
      - targets: ["10.0.0.1:7300", "10.0.0.2:7300", "10.0.0.3:7300", "10.0.0.4:7300"]
