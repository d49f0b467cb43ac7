# Scrape every node: each reports only itself and the stations that it hosts.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: tidegate
    scrape_interval: 10s
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/tidegate/ca.crt
    authorization:
      credentials_file: /etc/prometheus/tidegate/read.token
    static_configs:
      - targets: ["n1.example.net:7480", "n2.example.net:7480", "n3.example.net:7480"]
