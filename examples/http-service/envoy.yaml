# Envoy in front of Tariff's gateways. Put in your own addresses.
# It follows Envoy's documentation, and has not been run: Debian and conda-forge have no Envoy to test it with.

static_resources:
  listeners:
  - address: {socket_address: {address: 10.0.0.9, port_value: 8080}}
    filter_chains:
    - filters:
      - name: envoy.filters.network.http_connection_manager
        typed_config:
          "@type": type.googleapis.com/envoy.extensions.filters.network.http_connection_manager.v3.HttpConnectionManager
          stat_prefix: tariff
          route_config:
            virtual_hosts:
            - name: tariff
              domains: ["*"]
              routes:
              - match: {prefix: /}
                route:
                  cluster: tariff_http
                  # A little over twice the policy's deadline, since it covers the retry too.
                  timeout: 1s
                  # A gateway that is cut off hangs up. Leave out 5xx: a refusal comes after the fleet's own retries.
                  # Leave out `reset` too if a request must never reach the service twice.
                  retry_policy: {retry_on: "connect-failure,reset", num_retries: 1}
          http_filters:
          - name: envoy.filters.http.router
            typed_config:
              "@type": type.googleapis.com/envoy.extensions.filters.http.router.v3.Router
  clusters:
  - name: tariff_http
    connect_timeout: 0.1s
    health_checks:
    - http_health_check: {path: /tariff/health}
      interval: 1s
      timeout: 1s
      unhealthy_threshold: 1
      healthy_threshold: 1
    load_assignment:
      cluster_name: tariff_http
      endpoints:
      - lb_endpoints:
        - endpoint: {address: {socket_address: {address: 10.0.0.1, port_value: 7480}}}
        - endpoint: {address: {socket_address: {address: 10.0.0.2, port_value: 7480}}}
