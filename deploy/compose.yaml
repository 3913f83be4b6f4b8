# Not yet run by a container engine; docs/deploy.md says what was tried.
# Five nodes on one machine, to try things out; only this machine can reach them.
# Anywhere else, replace --insecure with --tls: see docs/security.md.
#   docker compose -f deploy/compose.yaml up --build
#   verdict status
name: verdict

x-image: &image
  build: {context: .., dockerfile: deploy/Dockerfile}

x-node: &node
  <<: *image
  entrypoint: [verdict, serve, --cluster=/config/cluster.yaml, --data=/data, --rollback-counter-dir=/rollback-counter, --insecure]
  depends_on:
    init: {condition: service_completed_successfully}
  restart: unless-stopped

services:
  # The cluster file holds the cluster's id, so it is made only once.
  init:
    <<: *image
    entrypoint:
      - sh
      - -c
      - cd /config && test -f cluster.yaml || { verdict init a=a:7400 b=b:7400 c=c:7400 d=d:7400 e=e:7400 > new && mv new cluster.yaml; }
    volumes: ["config:/config"]

  # It runs at every "up", and its record beside the cluster file keeps it from founding the cluster twice.
  bootstrap:
    <<: *image
    command: [bootstrap, --cluster=/config/cluster.yaml]
    depends_on: [a, b, c, d, e]
    volumes: ["config:/config"]

  a: {<<: *node, command: [--node=a], ports: ["127.0.0.1:7400:7400"], volumes: ["config:/config:ro", "a:/data", "a-counter:/rollback-counter", "a-state:/state"]}
  b: {<<: *node, command: [--node=b], ports: ["127.0.0.1:7402:7400"], volumes: ["config:/config:ro", "b:/data", "b-counter:/rollback-counter", "b-state:/state"]}
  c: {<<: *node, command: [--node=c], ports: ["127.0.0.1:7404:7400"], volumes: ["config:/config:ro", "c:/data", "c-counter:/rollback-counter", "c-state:/state"]}
  d: {<<: *node, command: [--node=d], ports: ["127.0.0.1:7406:7400"], volumes: ["config:/config:ro", "d:/data", "d-counter:/rollback-counter", "d-state:/state"]}
  e: {<<: *node, command: [--node=e], ports: ["127.0.0.1:7408:7400"], volumes: ["config:/config:ro", "e:/data", "e-counter:/rollback-counter", "e-state:/state"]}

  prometheus:
    image: prom/prometheus
    ports: ["127.0.0.1:9090:9090"]
    volumes: ["./prometheus.yaml:/etc/prometheus/prometheus.yml:ro", "./alerts.yaml:/etc/prometheus/alerts.yaml:ro"]

volumes:
  config: {}
  a: {}
  b: {}
  c: {}
  d: {}
  e: {}
  a-counter: {}
  b-counter: {}
  c-counter: {}
  d-counter: {}
  e-counter: {}
  a-state: {}
  b-state: {}
  c-state: {}
  d-state: {}
  e-state: {}
