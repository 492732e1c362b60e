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
