# A trial on one machine: 3 replicas, and 2 clinics with generated X-rays. See docs/guides/containers.md.
# The replicas' volume has neither the CA's key nor a client's. In production, give each host only its own bundle.
name: gpsl-trial

x-node: &node
  image: gpsl:local
  pull_policy: never
  init: true
  restart: unless-stopped
  stop_grace_period: 30s
  volumes: ["trial:/var/lib/gpsl"]
  depends_on:
    setup:
      condition: service_completed_successfully

services:
  setup:
    image: gpsl:local
    pull_policy: build
    build:
      context: ..
      dockerfile: deploy/Dockerfile
    volumes: ["trial:/var/lib/gpsl", "replicas:/mnt/replicas", "./trial:/etc/gpsl:ro"]
    entrypoint: ["sh", "-ec"]
    command:
      - |
        test -d /mnt/replicas/bundles && exit
        rm -rf bundles data
        python -m generate_clinics data --clinics /etc/gpsl/clinics.csv --image-size 64
        gpsl init /etc/gpsl/cluster.toml --clients /etc/gpsl/clinics.csv
        mv bundles/replicas /mnt/replicas/bundles

  replica-0:
    <<: *node
    volumes: ["replicas:/var/lib/gpsl"]
    command: coordinator --bundle bundles/0 --state-dir replicas/0
  replica-1:
    <<: *node
    volumes: ["replicas:/var/lib/gpsl"]
    command: coordinator --bundle bundles/1 --state-dir replicas/1
  replica-2:
    <<: *node
    volumes: ["replicas:/var/lib/gpsl"]
    command: coordinator --bundle bundles/2 --state-dir replicas/2

  north:
    <<: *node
    command: client --bundle bundles/clients/North --state-dir clients/North --data-dir data/North --records-dir records/North
  south:
    <<: *node
    command: client --bundle bundles/clients/South --state-dir clients/South --data-dir data/South --records-dir records/South

  # `docker compose run --rm operator COMMAND` runs `gpsl COMMAND`.
  operator:
    <<: *node
    profiles: [operator]
    restart: "no"
    volumes: ["trial:/var/lib/gpsl", "./trial:/etc/gpsl:ro"]
    environment:
      GPSL_BUNDLE: bundles/operator
    command: status

volumes:
  trial:
  replicas:
