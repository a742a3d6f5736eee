format_version: 1
source_site: north
target_site: ridge

controls:
  - {name: north-control-1, site: north, state_directory: /var/lib/siteshift/north-control-1, api: {address: "10.1.0.1:7400"}, peer_address: "10.1.0.1:7401"}
  - {name: north-control-2, site: north, state_directory: /var/lib/siteshift/north-control-2, api: {address: "10.1.0.2:7400"}, peer_address: "10.1.0.2:7401"}
  - {name: north-control-3, site: north, state_directory: /var/lib/siteshift/north-control-3, api: {address: "10.1.0.3:7400"}, peer_address: "10.1.0.3:7401"}
  - {name: ridge-control-1, site: ridge, state_directory: /var/lib/siteshift/ridge-control-1, api: {address: "10.2.0.1:7400"}, peer_address: "10.2.0.1:7401"}
  - {name: ridge-control-2, site: ridge, state_directory: /var/lib/siteshift/ridge-control-2, api: {address: "10.2.0.2:7400"}, peer_address: "10.2.0.2:7401"}
  - {name: ridge-control-3, site: ridge, state_directory: /var/lib/siteshift/ridge-control-3, api: {address: "10.2.0.3:7400"}, peer_address: "10.2.0.3:7401"}

agents:
  - name: north-data-1
    site: north
    state_directory: /var/lib/siteshift/north-data-1
    api: {address: "10.1.1.1:7410"}
    gate: {address: "10.1.1.1:7411"}
    replication: {address: "10.1.1.1:7412"}
  - name: north-data-2
    site: north
    state_directory: /var/lib/siteshift/north-data-2
    api: {address: "10.1.1.2:7410"}
    gate: {address: "10.1.1.2:7411"}
    replication: {address: "10.1.1.2:7412"}
  - name: north-data-3
    site: north
    state_directory: /var/lib/siteshift/north-data-3
    api: {address: "10.1.1.3:7410"}
    gate: {address: "10.1.1.3:7411"}
    replication: {address: "10.1.1.3:7412"}
  - name: ridge-data-1
    site: ridge
    state_directory: /var/lib/siteshift/ridge-data-1
    api: {address: "10.2.1.1:7410"}
    gate: {address: "10.2.1.1:7411"}
    replication: {address: "10.2.1.1:7412"}
  - name: ridge-data-2
    site: ridge
    state_directory: /var/lib/siteshift/ridge-data-2
    api: {address: "10.2.1.2:7410"}
    gate: {address: "10.2.1.2:7411"}
    replication: {address: "10.2.1.2:7412"}
  - name: ridge-data-3
    site: ridge
    state_directory: /var/lib/siteshift/ridge-data-3
    api: {address: "10.2.1.3:7410"}
    gate: {address: "10.2.1.3:7411"}
    replication: {address: "10.2.1.3:7412"}

proxies:
  - name: north-proxy-1
    site: north
    state_directory: /var/lib/siteshift/north-proxy-1
    ingress_address: ":8080"
    egress_address: "127.0.0.1:7420"
    peer: {address: "10.1.2.1:7421", remote_addresses: ["10.1.2.1:7421", "192.0.2.1:7421"]}
    resource_addresses: {orders: "127.0.0.1:6432", sessions: "127.0.0.1:6380"}
  - name: ridge-proxy-1
    site: ridge
    state_directory: /var/lib/siteshift/ridge-proxy-1
    ingress_address: ":8080"
    egress_address: "127.0.0.1:7420"
    peer: {address: "10.2.2.1:7421", remote_addresses: ["10.2.2.1:7421", "192.0.2.2:7421"]}
    resource_addresses: {orders: "127.0.0.1:6432", sessions: "127.0.0.1:6380"}

services:
  - name: checkout
    instances: {north: ["10.1.2.1:9000"], ridge: ["10.2.2.1:9000"]}

ingress:
  routes: {/: checkout}

resources:
  - name: orders
    kind: postgres
    graph_nodes: [orders, invoices]
    settings: {max_connections: "500"}
    replicas:
      - {agent: north-data-1, address: "127.0.0.1:5432", data_directory: /var/lib/postgresql/orders}
      - {agent: north-data-2, address: "127.0.0.1:5432", data_directory: /var/lib/postgresql/orders}
      - {agent: north-data-3, address: "127.0.0.1:5432", data_directory: /var/lib/postgresql/orders}
      - {agent: ridge-data-1, address: "127.0.0.1:5432", data_directory: /var/lib/postgresql/orders}
      - {agent: ridge-data-2, address: "127.0.0.1:5432", data_directory: /var/lib/postgresql/orders}
      - {agent: ridge-data-3, address: "127.0.0.1:5432", data_directory: /var/lib/postgresql/orders}
  # An agent's user must own its data directories. If Redis runs as another user than PostgreSQL, give it agents of its own.
  - name: sessions
    kind: redis
    cache: true
    replicas:
      - {agent: north-data-1, address: "127.0.0.1:6379", data_directory: /var/lib/redis/sessions}
      - {agent: north-data-2, address: "127.0.0.1:6379", data_directory: /var/lib/redis/sessions}
      - {agent: north-data-3, address: "127.0.0.1:6379", data_directory: /var/lib/redis/sessions}
      - {agent: ridge-data-1, address: "127.0.0.1:6379", data_directory: /var/lib/redis/sessions}
      - {agent: ridge-data-2, address: "127.0.0.1:6379", data_directory: /var/lib/redis/sessions}
      - {agent: ridge-data-3, address: "127.0.0.1:6379", data_directory: /var/lib/redis/sessions}
