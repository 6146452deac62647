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
          summary: "{{ $labels.node }} does not answer, or refuses the token. Start it again, with its disk or an empty one. If it runs, its /healthz gives the cause."

      - alert: TouchlineSiteDown
        expr: max by (site) (up{job="touchline", role="edge", drained=""}) == 0
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "No machine of {{ $labels.site }} answers. Check that the other sites have room."

      - alert: TouchlineOriginsAtRisk
        expr: (sum(touchline_origin_current) or vector(0)) < (max(touchline_origins) or vector(3))
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Only {{ $value }} of the origins are current. Video stops without a majority."

      - alert: TouchlineEtcdAtRisk
        expr: max(touchline_etcd_members_down) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "An etcd member does not answer, and video stops without a majority. 'touchline status' names it."

      - alert: TouchlineEtcdLostWrites
        expr: max(touchline_etcd_lost_writes) > 0
        labels: { severity: critical }
        annotations:
          summary: "etcd has gone back in time, so confirmed segments, events or commands may be gone."

      - alert: TouchlineEdgeUnhealthy
        expr: touchline_edge_problem == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is unhealthy. 'touchline status' gives the cause."

      - alert: TouchlineOriginLinkDown
        expr: touchline_edges_heard_indirectly > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} hears {{ $value }} edges only through other origins. Mend its links to them."

      - alert: TouchlineCdnFailing
        expr: max by (cdn) (touchline_cdn_failing) > 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "The CDN {{ $labels.cdn }} gives some edges no segments, so they send nobody there. Check it, and its secrets."

      - alert: TouchlineShardsShort
        expr: quantile(0.5, touchline_short_shards) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} shards are short of replicas, and survive fewer faults. Bring back or add machines."

      - alert: TouchlineKeysOld
        expr: touchline_keys_generation < scalar(max(touchline_keys_generation))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} lacks a step of a rotation. Copy its host's keys folder to it again."

      - alert: TouchlineOriginUnhealthy
        expr: touchline_origin_healthy == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is unhealthy. Its /healthz gives the cause."

      - alert: TouchlineClockWrong
        expr: abs(touchline_clock_error_seconds) > 2
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.node }} is {{ $value | humanizeDuration }} from cluster time. Check NTP."

      - alert: TouchlineFeedStopped
        expr: max(touchline_feed_current) == 0
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "No edge has the feed. Check the origins, and the disks of their etcd members."

      - alert: TouchlineFeedLost
        expr: touchline_feed_current == 0 unless touchline_feed_cut_off == 0
        for: 20s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} runs but lacks the feed. Check its links to its site and the origins."

      - alert: TouchlineVideoStalled
        expr: max by (match) (touchline_match_state{state="stalled"})
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.match }} has had no segment for 10 s. Check its encoder, or end the match."

      - alert: TouchlineMatchWithoutVideo
        expr: max by (match) (touchline_match_state{state="waiting"})
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.match }} is open and has had no segment yet. If its encoder runs, read the origins' logs."

      - alert: TouchlineEventFeedSilent
        expr: min by (match) (touchline_silent_event_feeds unless on (node) touchline_origin_current == 0) > 0
        labels: { severity: warning }
        annotations:
          summary: "A supplier of events for {{ $labels.match }} has stopped in play, so the score may be wrong. `touchline status` names it."

      - alert: TouchlineEncoderLagging
        expr: max by (match) (touchline_match_state{state="lagging"})
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "The segments of {{ $labels.match }} arrive over 1 s later than they did. Check its encoder."

      - alert: TouchlineDiscontinuities
        expr: sum by (cause) (increase(touchline_discontinuities_total[5m])) > 0
        labels: { severity: warning }
        annotations:
          matches: "{{ range query `max by (match) (delta(touchline_match_source_discontinuities[5m])) > 0` }}{{ .Labels.match }} {{ end }}"
          summary: "The video has a discontinuity ({{ $labels.cause }}). Check the encoder and its link."

      # The median, so that one slow burst does not fire it and one quick burst does not clear it.
      # Whole HD segments take longer by their size, which is well while there is time for a lost site's too.
      - alert: TouchlineSegmentsLate
        expr: >
          max by (site) (quantile_over_time(0.5, touchline_delay_seconds[1m]) > 0.3
          unless quantile_over_time(0.5, touchline_delay_seconds[1m])
          < touchline_bytes_delay_seconds + 0.3 < 2.3 * touchline_load_share_ratio)
        for: 10s
        labels: { severity: warning }
        annotations:
          matches: "{{ range query `max by (match) (touchline_match_slow_ratio) > 0` }}{{ .Labels.match }} {{ end }}"
          summary: "Viewers at {{ $labels.site }} wait {{ $value | humanizeDuration }}. 'touchline status' says what is short."

      - alert: TouchlineMachineStarved
        expr: touchline_slowdown_ratio and touchline_judged_slow == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "Work on {{ $labels.node }} takes {{ $value | humanize }} times as long as it should, so its site takes work off it. Check its host's neighbours, or drain it."

      - alert: TouchlineVideoLate
        expr: max by (site) (touchline_delay_seconds) > 2
        for: 10s
        labels: { severity: critical }
        annotations:
          matches: "{{ range query `max by (match) (touchline_match_slow_ratio) > 0` }}{{ .Labels.match }} {{ end }}"
          summary: "Viewers at {{ $labels.site }} wait over 2 s, and fall behind. 'touchline status' says what is short."

      - alert: TouchlinePlainOverlays
        expr: sum by (site) (rate(touchline_segments_sent_total{overlay="plain"}[1m])) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          matches: "{{ range query `max by (match) (max_over_time(touchline_match_plain_ratio[1m])) > 0` }}{{ .Labels.match }} {{ end }}"
          summary: "{{ $labels.site }} sends plain segments, which earn no impression. It needs more cores."

      - alert: TouchlineJoinsRefused
        expr: sum(rate(touchline_joins_total{outcome="refused"}[1m])) > 0
        labels: { severity: critical }
        annotations:
          matches: >-
            {{ range query `sum by (match) (increase(touchline_match_joins_refused_total[1m]) > 0
            or (touchline_match_joins_refused_total unless touchline_match_joins_refused_total offset 1m))` }}{{ .Labels.match }} {{ end }}
          summary: "No site has room, and {{ $value | humanize }} joins a second are refused. Add machines."

      - alert: TouchlineNoRoomToLoseASite
        expr: >
          sum(touchline_viewers) > sum(touchline_load_limit_with_reserve or touchline_capacity)
          - max(sum by (site) (touchline_load_limit_with_reserve or touchline_capacity))
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The audience would not fit without the largest site. Add machines."

      # The median, so that one origin which has just started, or is cut off, decides nothing. Its lag may be
      # infinite, and a median of that is not a number.
      - alert: TouchlineTotalsStale
        expr: >
          quantile(0.5, clamp_max(touchline_impressions_lag_seconds{role="origin"}, 1e6)) > 20
          or quantile(0.5, touchline_matches_with_stale_totals) >= 1
        for: 20s
        labels: { severity: warning }
        annotations:
          matches: "{{ range query `max by (match) (touchline_match_totals_stale) > 0` }}{{ .Labels.match }} {{ end }}"
          summary: "Impression totals are over 20 s old. A shard may lack most of its replicas: see 'touchline status'."

      - alert: TouchlineImpressionsLost
        expr: max(touchline_impressions_lost) > 0 or (max(touchline_impressions_lost) and max(touchline_ledger_losses) > 0)
        labels: { severity: critical }
        annotations:
          matches: "{{ range query `max by (match) (touchline_match_lost_impressions) > 0` }}{{ .Labels.match }} {{ end }}"
          summary: "Most copies of a shard are gone, and with them {{ $value }} impressions or more."

      - alert: TouchlineArchiveBehind
        expr: max by (match) (touchline_archive_waiting_segments) > 96
        labels: { severity: warning }
        annotations:
          summary: "Segments of {{ $labels.match }} are not reaching the archive, and will be lost to rewinding. Check the origins' disks or the bucket."

      - alert: TouchlineArchiveFailing
        expr: max(touchline_archive_problems) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The archive is short of copies, or its bucket cannot be used. 'touchline status' gives the cause."

      - alert: TouchlineDiskFailing
        expr: >
          touchline_ledger_disk_behind == 1 or increase(touchline_origin_disk_failures_total[5m]) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.node }} is full, slow or broken, so it confirms nothing."

      - alert: TouchlineCertificateBad
        expr: touchline_certificate_refused == 1 or touchline_certificate_faults > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The certificate files of {{ $labels.node }} have a fault. Its log gives the cause."

      - alert: TouchlineCertificateExpiring
        expr: touchline_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.node }} has {{ $value | humanizeDuration }} left. Renew it."

      # A backup encoder gets 409 for as long as it stands by. A series is new at its first refusal.
      - alert: TouchlinePublishingRefused
        expr: >
          sum by (route, status) (
            increase(touchline_publish_requests_total{status=~"4.."}[1m]) > 0
            or (touchline_publish_requests_total{status=~"4.."} > 0
                unless touchline_publish_requests_total{status=~"4.."} offset 1m)
          ) unless on (route, status) touchline_publish_requests_total{route="encoder", status="409"}
        labels: { severity: warning }
        annotations:
          matches: >-
            {{ range query `sum by (match) (increase(touchline_match_publishing_refused_total[1m]) > 0
            or (touchline_match_publishing_refused_total unless touchline_match_publishing_refused_total offset 1m))` }}{{ .Labels.match }} {{ end }}
          summary: "Origins answer {{ $labels.status }} to {{ $labels.route }}. Their logs give the cause."
