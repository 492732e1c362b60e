# Run with: promtool test rules alerts-test.yml
rule_files: [alerts.yml]
evaluation_interval: 30s

tests:
  - name: An unfinished audit raises a ticket for a day
    interval: 1m
    input_series:
      - series: quarry_meta_unfinished_audits_total{instance="listener-1"}
        values: 0x60 1x1600
      - series: quarry_meta_unfinished_audits_total{instance="listener-2"}
        values: 0x1661
    alert_rule_test:
      - {alertname: QuarryMetaAuditUnfinished, eval_time: 1h, exp_alerts: []}
      - alertname: QuarryMetaAuditUnfinished
        eval_time: 24h
        exp_alerts:
          - exp_labels: {severity: ticket, instance: listener-1}
            exp_annotations:
              summary: listener-1 could not finish an audit of its records. Its log says why.
      - {alertname: QuarryMetaAuditUnfinished, eval_time: 26h, exp_alerts: []}

  - name: An archiver stalls after five minutes, and goes on after a gap at half an hour
    interval: 1m
    input_series:
      - {series: 'quarry_archive_lag_seconds{instance="a"}', values: "1x5 60+60x23 1x1500"}
      - {series: 'quarry_archive_gaps{instance="a"}', values: "0x29 1x1500"}
      - {series: 'quarry_archive_last_gap_timestamp_seconds{instance="a"}', values: "0x29 1800x1500"}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertname=~"QuarryMetaArchive.*", alertstate="firing"})
        eval_time: 0m
        exp_samples: []
      - expr: *firing
        eval_time: 20m
        exp_samples: [{labels: '{alertname="QuarryMetaArchiveBehind"}', value: 1}]
      - expr: *firing
        eval_time: 40m
        exp_samples: [{labels: '{alertname="QuarryMetaArchiveGap"}', value: 1}]
      - expr: *firing
        eval_time: 25h
        exp_samples: []

  - name: An incomplete billing period raises a ticket for a day
    interval: 1m
    input_series:
      - {series: 'quarry_ledgerview_closed_periods_total{complete="true"}', values: "0+1x1600"}
      - {series: 'quarry_ledgerview_closed_periods_total{complete="false"}', values: "0x60 1x1540"}
    promql_expr_test:
      - expr: &incomplete count(ALERTS{alertname="QuarryLedgerviewIncompletePeriod"})
        eval_time: 50m
        exp_samples: []
      - {expr: *incomplete, eval_time: 24h, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: *incomplete, eval_time: 26h, exp_samples: []}

  - name: Periods that closed incomplete before the first scrape raise a ticket for a day
    interval: 1m
    input_series:
      - {series: 'quarry_ledgerview_closed_periods_total{complete="false"}', values: "_x60 25x1540"}
      - {series: quarry_ledgerview_last_incomplete_period_timestamp_seconds, values: "_x60 3600x1540"}
    promql_expr_test:
      - {expr: *incomplete, eval_time: 70m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: *incomplete, eval_time: 26h, exp_samples: []}

  - name: A mirror that exits at every start answers a scrape every three minutes
    interval: 30s
    input_series:
      - {series: 'up{job="ledgerview", instance="a"}', values: "1 0x4 1 0x4 1 0x4 1 0x4"}
      - {series: 'quarry_ledgerview_following{view="v", instance="a"}', values: "1 stale _x4 0 stale _x4 0 stale _x4 0 stale"}
    promql_expr_test:
      - expr: &mirrors count by (alertname) (ALERTS{alertname=~"QuarryLedgerview.*", alertstate="firing"})
        eval_time: 5m
        exp_samples: []
      - expr: *mirrors
        eval_time: 6m
        exp_samples: &looping
          - {labels: '{alertname="QuarryLedgerviewNotFollowing"}', value: 1}
          - {labels: '{alertname="QuarryLedgerviewDown"}', value: 1}
      - {expr: *mirrors, eval_time: 8m, exp_samples: *looping}
      - {expr: *mirrors, eval_time: 9m, exp_samples: *looping}

  - name: A dead standby raises a ticket, and a view that was given up nothing
    interval: 30s
    input_series:
      - {series: 'up{job="ledgerview", instance="a"}', values: "1x20"}
      - {series: 'up{job="ledgerview", instance="b"}', values: "1 0x19"}
      - {series: 'quarry_ledgerview_following{view="v", instance="a"}', values: "1x20"}
      - {series: 'quarry_ledgerview_following{view="old", instance="a"}', values: "1 stale"}
    promql_expr_test:
      - {expr: *mirrors, eval_time: 8m, exp_samples: [{labels: '{alertname="QuarryLedgerviewDown"}', value: 1}]}

  - name: Of four archivers, one dies, one keeps exiting, one restarts, and one exits whenever it is behind
    interval: 30s
    input_series:
      - {series: 'up{job="archive", instance="dead"}', values: "1 0x11"}
      - {series: 'up{job="archive", instance="exiting"}', values: "1 0 0 1 0 0 1 0 0 1 0 0 1"}
      - {series: 'up{job="archive", instance="restarted"}', values: "1x5 0 1x5"}
      - {series: 'quarry_archive_lag_seconds{instance="restarted"}', values: "1x5 stale 1x5"}
      - {series: 'quarry_archive_lag_seconds{instance="behind"}', values: "1 stale 70 stale 130 stale 190 stale 250 stale"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertname=~"QuarryMetaArchive.*", alertstate="firing"})
        eval_time: 4m30s
        exp_samples:
          - {labels: '{alertname="QuarryMetaArchiveDown", instance="dead"}', value: 1}
          - {labels: '{alertname="QuarryMetaArchiveDown", instance="exiting"}', value: 1}
          - {labels: '{alertname="QuarryMetaArchiveBehind", instance="behind"}', value: 1}

  - name: One node exits at every start, and one before it is ready
    interval: 30s
    input_series:
      - {series: 'up{job="quarry-meta", instance="a"}', values: "0 0 1 0 0 1 0 0 1 0 0 1 0 0 1"}
      - {series: 'quarry_meta_ready{instance="b"}', values: "0x4 stale 0x4 stale 0x4"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertname=~"QuarryMetaNode.*", alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="QuarryMetaNodeDown", instance="a"}', value: 1}
          - {labels: '{alertname="QuarryMetaNodeNotReady", instance="b"}', value: 1}
