global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: verdict
    # For nodes with --tls, after `verdict certs --client prometheus --token --observe`:
    #   scheme: https
    #   tls_config: {ca_file: ca.pem}
    #   authorization: {credentials_file: client-prometheus.token}
    static_configs:
      - targets: [a:7400, b:7400, c:7400, d:7400, e:7400]
