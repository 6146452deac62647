# Prometheus alert rules. They expect the job "touchline" and the labels of docs/monitoring.md.
groups:
  - name: touchline
    interval: 10s
    rules:
      - alert: TouchlineNodeDown
        expr: up{job="touchline"} == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} does not answer. Start it again, with its disk or an empty one."

      - alert: TouchlineSiteDown
        expr: max by (site) (up{job="touchline", role="edge"}) == 0
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "No machine of {{ $labels.site }} answers. Check that the other sites have room."

      - alert: TouchlineOriginsAtRisk
        expr: (sum(touchline_origin_current) or vector(0)) < 3
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} of 3 origins are current. Video stops when two are lost."

      - alert: TouchlineFeedLost
        expr: touchline_feed_current == 0
        for: 20s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} runs but lacks the feed. Check its links to its site and the origins."

      - alert: TouchlineSegmentsLate
        expr: >
          sum by (site) (rate(touchline_segments_late_total[1m]))
          / sum by (site) (rate(touchline_segment_wait_seconds_count[1m])) > 0.01
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of segments at {{ $labels.site }} wait over 300 ms."

      - alert: TouchlinePlainOverlays
        expr: sum by (site) (rate(touchline_segments_sent_total{overlay="plain"}[1m])) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.site }} sends plain segments, which earn no impression. It needs more cores."

      - alert: TouchlineJoinsRefused
        expr: sum(rate(touchline_joins_total{outcome="refused"}[1m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "No site has room, and {{ $value | humanize }} joins a second are refused. Add machines."

      - alert: TouchlineNoRoomToLoseASite
        expr: >
          sum(touchline_viewers) > sum(touchline_capacity) - max(sum by (site) (touchline_capacity))
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The audience would not fit without the largest site. Add machines."

      - alert: TouchlineTotalsStale
        expr: min(touchline_impressions_lag_seconds{role="origin"}) > 20
        for: 20s
        labels: { severity: warning }
        annotations:
          summary: "Impression totals are {{ $value | humanizeDuration }} old. A shard lacks most of its keepers."

      - alert: TouchlineDiskFailing
        expr: >
          touchline_ledger_disk_behind == 1 or increase(touchline_origin_disk_failures_total[5m]) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.node }} is full, slow or broken, so it confirms nothing."

      - alert: TouchlinePublishingRefused
        expr: sum by (route, status) (increase(touchline_publish_requests_total{status=~"4.."}[1m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "Origins answer {{ $labels.status }} to {{ $labels.route }}. Their logs give the cause."
