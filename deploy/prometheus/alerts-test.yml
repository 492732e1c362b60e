# Run with: promtool test rules alerts-test.yml
rule_files: [alerts.yml]
evaluation_interval: 10m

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
              summary: listener-1 could not finish an audit of its records. Look at its free disk and its pins.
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
