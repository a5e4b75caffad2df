# Prometheus's alert rules for a tidemesh district. Scrape the routers under the job name "tidemesh".
groups:
  - name: tidemesh
    rules:
      - alert: TidemeshRouterNotHeard
        expr: up{job="tidemesh"} == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Prometheus has not heard {{ $labels.instance }} for 5 minutes. It may be off, or cut off."}

      - alert: TidemeshNoWayOut
        expr: count(tidemesh_default_route{family!="ipv6"} == 0) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Phones at {{ $value }} routers have no route to the internet."}

      - alert: TidemeshProviderSilent
        expr: count(tidemesh_default_route_doubtful{family!="ipv6"} == 1) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No uplink gets answers, so phones at {{ $value }} routers are most likely offline."}

      - alert: TidemeshNoIPv6
        expr: count(tidemesh_default_route{family="ipv6"} == 0 or tidemesh_default_route_doubtful{family="ipv6"} == 1) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Phones at {{ $value }} routers have no working IPv6."}

      - alert: TidemeshUplinkFailed
        expr: tidemesh_uplink_working == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The uplink of {{ $labels.instance }} is down, or gets no answers."}

      - alert: TidemeshLastBorder
        expr: count(tidemesh_working_borders == 1 and tidemesh_known_borders > 1) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Phones at {{ $value }} routers have only one working border left."}

      - alert: TidemeshSetUpFault
        expr: tidemesh_faults > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has a dead radio, or is set up wrongly and may not start again. `tidemeshctl status` says why."}

      - alert: TidemeshSplit
        expr: max(tidemesh_routers) < 0.9 * max(max_over_time(tidemesh_routers[1d]))
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Only {{ $value }} routers are connected, over a tenth fewer than in the last day."}

      - alert: TidemeshPoolNearlyFull
        expr: max(tidemesh_leases / tidemesh_pool_addresses) > 0.8
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanizePercentage }} of the pool is leased."}

      - alert: TidemeshPhonesRefused
        expr: sum(increase(tidemesh_events_total{name=~"pool_full|addresses_withheld"}[10m])) > 0
        labels: {severity: critical}
        annotations: {summary: "Phones got no address: the pool was full, or its free addresses had to wait."}

      - alert: TidemeshLinksFlapping
        expr: increase(tidemesh_events_total{name="neighbour_downs"}[30m]) > 30
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} loses a neighbour more than once a minute."}

      - alert: TidemeshLinkOverloaded
        expr: >-
          rate(tidemesh_link_dropped_bytes_total[5m])
          / (rate(tidemesh_link_dropped_bytes_total[5m]) + rate(tidemesh_link_sent_bytes_total[5m])) > 0.05
        for: 6m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} drops {{ $value | humanizePercentage }} of phones' traffic to {{ $labels.address }} on {{ $labels.interface }}."}

      - alert: TidemeshLinkFull
        expr: tidemesh_link_load_ratio >= 0.9 or (tidemesh_link_load_ratio >= 0.5 and tidemesh_link_wait_seconds >= 0.02)
        for: 10m
        labels: {severity: info}
        annotations: {summary: "Phones have filled the link from {{ $labels.instance }} to {{ $labels.address }} on {{ $labels.interface }} for 10 minutes."}

      - alert: TidemeshDiskFailing
        expr: tidemesh_disk_failing == 1 or tidemesh_history_failing == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot write to its disk."}

      - alert: TidemeshAccessDown
        expr: max by (instance) (tidemesh_interface_up{role="access"}) == 0 or min by (instance) (tidemesh_hostapd_attached) == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The phones' radio at {{ $labels.instance }} is down, or its hostapd does not answer."}
