# Each case lists every alert that fires, so it also shows that the others stay quiet.
rule_files: [../../packaging/alerts.yml]
evaluation_interval: 10s
tests:
  - name: a dead site
    interval: 10s
    input_series:
      - { series: 'touchline_origin_current{node="origin0", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin1", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin2", role="origin"}', values: 1x60 }
      - { series: 'up{job="touchline", role="edge", node="s0-m0", site="s0"}', values: 1 1 0x10 }
      - { series: 'up{job="touchline", role="edge", node="s1-m0", site="s1"}', values: 1x12 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="TouchlineNodeDown"}', value: 1 }
          - { labels: '{alertname="TouchlineSiteDown"}', value: 1 }

  - name: a site that was drained and then stopped
    interval: 10s
    input_series:
      - { series: 'touchline_origin_current{node="origin0", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin1", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin2", role="origin"}', values: 1x60 }
      - { series: 'up{job="touchline", role="edge", node="s0-m0", site="s0", drained="true"}', values: 1 1 0x10 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="TouchlineNodeDown"}', value: 1 }

  - name: a starved edge that has no viewers left
    interval: 10s
    input_series:
      - { series: 'touchline_origin_current{node="origin0", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin1", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin2", role="origin"}', values: 1x60 }
      - { series: 'touchline_slowdown_ratio{node="s0-m0", site="s0"}', values: 6x12 }
      - { series: 'touchline_judged_slow{node="s0-m0", site="s0"}', values: 1x12 }
      - { series: 'touchline_slowdown_ratio{node="s0-m1", site="s0"}', values: 2x12 }
      - { series: 'touchline_judged_slow{node="s0-m1", site="s0"}', values: 0x12 }
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="TouchlineMachineStarved", node="s0-m0"}', value: 1 }

  - name: one edge is cut off
    interval: 10s
    input_series:
      - { series: 'touchline_origin_current{node="origin0", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin1", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin2", role="origin"}', values: 1x60 }
      - { series: 'touchline_feed_current{node="s0-m0", site="s0"}', values: 1 0x10 }
      - { series: 'touchline_feed_cut_off{node="s0-m0", site="s0"}', values: 0 1x10 }
      - { series: 'touchline_feed_current{node="s1-m0", site="s1"}', values: 1x11 }
      - { series: 'touchline_feed_cut_off{node="s1-m0", site="s1"}', values: 0x11 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="TouchlineFeedLost"}', value: 1 }

  - name: two origins are dead, and no edge is blamed
    interval: 10s
    input_series:
      - { series: 'touchline_origin_current{node="origin0", role="origin"}', values: 1 0x10 }
      - { series: 'touchline_origin_healthy{node="origin0", role="origin"}', values: 1 0x10 }
      - { series: 'touchline_feed_current{node="s0-m0", site="s0"}', values: 1 0x10 }
      - { series: 'touchline_feed_cut_off{node="s0-m0", site="s0"}', values: 0x11 }
      - { series: 'touchline_feed_current{node="s1-m0", site="s1"}', values: 1 0x10 }
      - { series: 'touchline_feed_cut_off{node="s1-m0", site="s1"}', values: 0x11 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="TouchlineOriginsAtRisk"}', value: 1 }
          - { labels: '{alertname="TouchlineOriginUnhealthy"}', value: 1 }
          - { labels: '{alertname="TouchlineFeedStopped"}', value: 1 }

  - name: one origin of five is lost, and then removed
    interval: 10s
    input_series:
      - { series: 'touchline_origin_current{node="origin0", role="origin"}', values: 1x12 }
      - { series: 'touchline_origin_current{node="origin1", role="origin"}', values: 1x12 }
      - { series: 'touchline_origin_current{node="origin2", role="origin"}', values: 1x12 }
      - { series: 'touchline_origin_current{node="origin3", role="origin"}', values: 1x12 }
      - { series: 'touchline_origins{node="origin0", role="origin"}', values: 5x8 4x3 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="TouchlineOriginsAtRisk"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []

  - name: clocks are wrong in either direction
    interval: 10s
    input_series:
      - { series: 'touchline_origin_current{node="origin0", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin1", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin2", role="origin"}', values: 1x60 }
      - { series: 'touchline_clock_error_seconds{node="origin0", role="origin"}', values: 0 360x10 }
      - { series: 'touchline_clock_error_seconds{node="origin1", role="origin"}', values: 0.3x11 }
      - { series: 'touchline_clock_error_seconds{node="s0-m0", site="s0"}', values: 0 -3600x10 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="TouchlineClockWrong"}', value: 2 }

  - name: a match has no video, then lags, then stalls
    interval: 10s
    input_series:
      - { series: 'touchline_origin_current{node="origin0", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin1", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin2", role="origin"}', values: 1x60 }
      - { series: 'touchline_match_state{node="origin0", match="final", state="waiting"}', values: 1x17 stale }
      - { series: 'touchline_match_state{node="origin0", match="final", state="lagging"}', values: _x18 1x5 stale }
      - { series: 'touchline_match_state{node="origin0", match="final", state="stalled"}', values: _x24 1x24 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m30s
        exp_samples:
          - { labels: '{alertname="TouchlineMatchWithoutVideo"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m40s
        exp_samples:
          - { labels: '{alertname="TouchlineEncoderLagging"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="TouchlineVideoStalled"}', value: 1 }
    alert_rule_test:
      - alertname: TouchlineVideoStalled
        eval_time: 4m
        exp_alerts:
          - exp_labels: { match: final, severity: critical }
            exp_annotations: { summary: "final has had no segment for 10 s. Check its encoder, or end the match." }

  - name: a silent event feed, and an origin that has not heard of it
    interval: 10s
    input_series:
      - { series: 'touchline_origin_current{node="origin1", role="origin"}', values: 0x12 }
      - { series: 'touchline_silent_event_feeds{node="origin0", match="cup"}', values: 0x5 1x6 }
      - { series: 'touchline_silent_event_feeds{node="origin1", match="cup"}', values: 0x12 }
    promql_expr_test:
      - expr: count by (match) (ALERTS{alertname="TouchlineEventFeedSilent"})
        eval_time: 30s
        exp_samples: []
      - expr: count by (match) (ALERTS{alertname="TouchlineEventFeedSilent"})
        eval_time: 2m
        exp_samples:
          - { labels: '{match="cup"}', value: 1 }

  - name: a discontinuity
    interval: 10s
    input_series:
      - { series: 'touchline_origin_current{node="origin0", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin1", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin2", role="origin"}', values: 1x60 }
      - { series: 'touchline_discontinuities_total{node="origin0", role="origin", cause="encoder_restarted"}', values: 0x5 1x50 }
      - { series: 'touchline_match_source_discontinuities{node="origin0", match="final"}', values: 0x5 1x50 }
      - { series: 'touchline_match_source_discontinuities{node="origin0", match="derby"}', values: 3x56 }
    alert_rule_test:
      - alertname: TouchlineDiscontinuities
        eval_time: 2m
        exp_alerts:
          - exp_labels: { cause: encoder_restarted, severity: warning }
            exp_annotations:
              matches: "final "
              summary: "The video has a discontinuity (encoder_restarted). Check the encoder and its link."
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m30s
        exp_samples:
          - { labels: '{alertname="TouchlineDiscontinuities"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: []

  - name: a restarted origin does not silence stale totals
    interval: 10s
    input_series:
      - { series: 'touchline_origin_current{node="origin0", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin1", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin2", role="origin"}', values: 1x60 }
      - { series: 'touchline_impressions_lag_seconds{node="origin0", role="origin"}', values: 30+10x5 0+10x5 }
      - { series: 'touchline_impressions_lag_seconds{node="origin1", role="origin"}', values: 30+10x11 }
      - { series: 'touchline_impressions_lag_seconds{node="origin2", role="origin"}', values: 30+10x11 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="TouchlineTotalsStale"}', value: 1 }

  - name: an origin that has never had totals does not silence stale ones
    interval: 10s
    input_series:
      - { series: 'touchline_origin_current{node="origin0", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin1", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin2", role="origin"}', values: 1x60 }
      - { series: 'touchline_impressions_lag_seconds{node="origin0", role="origin"}', values: Inf Inf Inf Inf Inf Inf Inf Inf }
      - { series: 'touchline_impressions_lag_seconds{node="origin1", role="origin"}', values: 30+10x7 }
      - { series: 'touchline_impressions_lag_seconds{node="origin2", role="origin"}', values: 30+10x7 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="TouchlineTotalsStale"}', value: 1 }

  - name: one match's totals are stale
    interval: 10s
    input_series:
      - { series: 'touchline_origin_current{node="origin0", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin1", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin2", role="origin"}', values: 1x60 }
      - { series: 'touchline_impressions_lag_seconds{node="origin0", role="origin"}', values: 2x11 }
      - { series: 'touchline_impressions_lag_seconds{node="origin1", role="origin"}', values: 2x11 }
      - { series: 'touchline_impressions_lag_seconds{node="origin2", role="origin"}', values: 2x11 }
      - { series: 'touchline_matches_with_stale_totals{node="origin0", role="origin"}', values: 0x11 }
      - { series: 'touchline_matches_with_stale_totals{node="origin1", role="origin"}', values: 1x11 }
      - { series: 'touchline_matches_with_stale_totals{node="origin2", role="origin"}', values: 1x11 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="TouchlineTotalsStale"}', value: 1 }

  - name: faults that viewers do not notice have used up the slack
    interval: 10s
    input_series:
      - { series: 'touchline_origin_current{node="origin0", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin1", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin2", role="origin"}', values: 1x60 }
      - { series: 'touchline_etcd_members_down{node="origin0", role="origin"}', values: 0 1x40 }
      - { series: 'touchline_etcd_members_down{node="origin1", role="origin"}', values: 0 1x40 }
      - { series: 'touchline_etcd_members_down{node="origin2", role="origin"}', values: 0 1x40 }
      - { series: 'touchline_etcd_lost_writes{node="origin1", role="origin"}', values: 0x5 1x40 }
      - { series: 'touchline_short_shards{node="origin0", role="origin"}', values: 0 6x40 }
      - { series: 'touchline_short_shards{node="origin1", role="origin"}', values: 0 6x40 }
      - { series: 'touchline_short_shards{node="origin2", role="origin"}', values: 0 6x40 }
      - { series: 'touchline_keys_generation{node="origin0", role="origin"}', values: 3x40 }
      - { series: 'touchline_keys_generation{node="s0-m0", site="s0"}', values: 2x40 }
      - { series: 'touchline_edge_problem{node="s1-m0", site="s1"}', values: 0 1x40 }
      - { series: 'touchline_edges_heard_indirectly{node="origin0", role="origin"}', values: 0 2x40 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="TouchlineEtcdAtRisk"}', value: 1 }
          - { labels: '{alertname="TouchlineEtcdLostWrites"}', value: 1 }
          - { labels: '{alertname="TouchlineShardsShort"}', value: 1 }
          - { labels: '{alertname="TouchlineKeysOld"}', value: 1 }
          - { labels: '{alertname="TouchlineOriginLinkDown"}', value: 1 }
          - { labels: '{alertname="TouchlineEdgeUnhealthy"}', value: 1 }

  - name: one origin's stale totals are not the cluster's
    interval: 10s
    input_series:
      - { series: 'touchline_origin_current{node="origin0", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin1", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin2", role="origin"}', values: 1x60 }
      - { series: 'touchline_impressions_lag_seconds{node="origin0", role="origin"}', values: 30+10x11 }
      - { series: 'touchline_impressions_lag_seconds{node="origin1", role="origin"}', values: 2x11 }
      - { series: 'touchline_impressions_lag_seconds{node="origin2", role="origin"}', values: 2x11 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []

  - name: a single refusal counts, and a backup encoder's do not
    interval: 10s
    input_series:
      - { series: 'touchline_origin_current{node="origin0", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin1", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin2", role="origin"}', values: 1x60 }
      - { series: 'touchline_publish_requests_total{node="origin0", role="origin", route="encoder", status="404"}', values: _x10 1x20 }
      - { series: 'touchline_publish_requests_total{node="origin0", role="origin", route="encoder", status="409"}', values: 0+5x30 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m30s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="TouchlinePublishingRefused"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []

  - name: refusals and a late archive name their matches
    interval: 10s
    input_series:
      - { series: 'touchline_joins_total{node="s0-m0", outcome="refused"}', values: 0+10x20 }
      - { series: 'touchline_match_joins_refused_total{node="s0-m0", match="final"}', values: 0+10x20 }
      - { series: 'touchline_match_joins_refused_total{node="s0-m0", match="derby"}', values: 7x20 }
      - { series: 'touchline_publish_requests_total{node="origin0", route="events", status="422"}', values: 0x9 1x10 }
      - { series: 'touchline_match_publishing_refused_total{node="origin0", match="derby"}', values: _x10 1x10 }
      - { series: 'touchline_match_publishing_refused_total{node="origin0", match="final"}', values: 4x20 }
      - { series: 'touchline_archive_problems{node="origin0"}', values: 1x20 }
      - { series: 'touchline_archive_waiting_segments{node="origin0", match="final"}', values: 100x20 }
      - { series: 'touchline_archive_waiting_segments{node="origin0", match="derby"}', values: 64x20 }
    alert_rule_test:
      - alertname: TouchlineJoinsRefused
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              matches: "final "
              summary: "No site has room, and 1 joins a second are refused. Add machines."
      - alertname: TouchlinePublishingRefused
        eval_time: 2m
        exp_alerts:
          - exp_labels: { route: events, status: "422", severity: warning }
            exp_annotations:
              matches: "derby "
              summary: "Origins answer 422 to events. Their logs give the cause."
      - alertname: TouchlineArchiveFailing
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The archive is short of copies, or its bucket cannot be used. 'touchline status' gives the cause."
      - alertname: TouchlineArchiveBehind
        eval_time: 2m
        exp_alerts:
          - exp_labels: { match: final, severity: warning }
            exp_annotations:
              summary: "Segments of final are not reaching the archive, and will be lost to rewinding. Check the origins' disks or the bucket."

  - name: overload reaches viewers
    interval: 10s
    input_series:
      - { series: 'touchline_origin_current{node="origin0", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin1", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin2", role="origin"}', values: 1x60 }
      - { series: 'touchline_delay_seconds{node="s0-m0", site="s0"}', values: 0.31x20 }
      - { series: 'touchline_segments_sent_total{node="s0-m0", site="s0", overlay="plain"}', values: 0+50x20 }
      - { series: 'touchline_joins_total{node="s0-m0", site="s0", outcome="refused"}', values: 0+5x20 }
      - { series: 'touchline_viewers{node="s0-m0", site="s0"}', values: 90x20 }
      - { series: 'touchline_capacity{node="s0-m0", site="s0"}', values: 100x20 }
      - { series: 'touchline_viewers{node="s1-m0", site="s1"}', values: 90x20 }
      - { series: 'touchline_capacity{node="s1-m0", site="s1"}', values: 100x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="TouchlineSegmentsLate"}', value: 1 }
          - { labels: '{alertname="TouchlinePlainOverlays"}', value: 1 }
          - { labels: '{alertname="TouchlineJoinsRefused"}', value: 1 }
          - { labels: '{alertname="TouchlineNoRoomToLoseASite"}', value: 1 }

  - name: links limit the audience, and whole segments take their usual time
    interval: 10s
    input_series:
      - { series: 'touchline_origin_current{node="origin0", role="origin"}', values: 3x60 }
      - { series: 'touchline_delay_seconds{node="s0-m0", site="s0"}', values: 1.2x20 }
      - { series: 'touchline_bytes_delay_seconds{node="s0-m0", site="s0"}', values: 1.1x20 }
      - { series: 'touchline_load_share_ratio{node="s0-m0", site="s0"}', values: 0.67x20 }
      - { series: 'touchline_viewers{node="s0-m0", site="s0"}', values: 84x20 }
      - { series: 'touchline_capacity{node="s0-m0", site="s0"}', values: 4000x20 }
      - { series: 'touchline_capacity{node="s1-m0", site="s1"}', values: 4000x20 }
      - { series: 'touchline_load_limit_with_reserve{node="s0-m0", site="s0"}', values: 47x20 }
      - { series: 'touchline_load_limit_with_reserve{node="s1-m0", site="s1"}', values: 47x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="TouchlineNoRoomToLoseASite"}', value: 1 }

  - name: the delay is in the network, where the edge's own waits do not show it
    interval: 10s
    input_series:
      - { series: 'touchline_origin_current{node="origin0", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin1", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin2", role="origin"}', values: 1x60 }
      - { series: 'touchline_segments_late_total{node="s0-m0", site="s0"}', values: 0x30 }
      - { series: 'touchline_delay_seconds{node="s0-m0", site="s0"}', values: 0.05x5 0.6 0.6 0.2 0.6 0.6 0.6 0.2 2.4 2.4 0.05x12 }
      - { series: 'touchline_delay_seconds{node="s0-m1", site="s0"}', values: 0.05x30 }
      - { series: 'touchline_delay_seconds{node="s1-m0", site="s1"}', values: 0.05x5 2.3 0.05x24 }
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 1m20s
        exp_samples: []
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="TouchlineSegmentsLate", site="s0"}', value: 1 }
      - expr: count(ALERTS{alertstate="firing", severity="critical"})
        eval_time: 2m
        exp_samples: []
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 2m20s
        exp_samples:
          - { labels: '{alertname="TouchlineSegmentsLate", site="s0"}', value: 1 }
          - { labels: '{alertname="TouchlineVideoLate", site="s0"}', value: 1 }
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []

  - name: disks fail, and a shard is lost
    interval: 10s
    input_series:
      - { series: 'touchline_origin_current{node="origin0", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin1", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin2", role="origin"}', values: 1x60 }
      - { series: 'touchline_ledger_disk_behind{node="s0-m0", site="s0"}', values: 0 1x10 }
      - { series: 'touchline_origin_disk_failures_total{node="origin0", role="origin"}', values: 0 0 1x10 }
      - { series: 'touchline_impressions_lost{node="origin0", role="origin"}', values: 0 0 120x10 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="TouchlineDiskFailing"}', value: 2 }
          - { labels: '{alertname="TouchlineImpressionsLost"}', value: 1 }

  - name: certificates are refused, faulty or near their end
    interval: 10s
    input_series:
      - { series: 'touchline_origin_current{node="origin0", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin1", role="origin"}', values: 1x60 }
      - { series: 'touchline_origin_current{node="origin2", role="origin"}', values: 1x60 }
      - { series: 'touchline_certificate_refused{node="s0-m0"}', values: 1x20 }
      - { series: 'touchline_certificate_refused{node="s1-m0"}', values: 0x20 }
      - { series: 'touchline_certificate_faults{node="s1-m0"}', values: 2x20 }
      - { series: 'touchline_certificate_expiry_timestamp_seconds{node="s0-m0"}', values: 86400x20 }
      - { series: 'touchline_certificate_expiry_timestamp_seconds{node="s1-m0"}', values: 8640000x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="TouchlineCertificateBad"}', value: 2 }
          - { labels: '{alertname="TouchlineCertificateExpiring"}', value: 1 }
