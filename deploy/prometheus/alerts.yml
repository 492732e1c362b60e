# Example Prometheus rules for one cluster. See docs/operations/monitoring.md.
groups:
  - name: quarry-meta
    rules:
      - alert: QuarryMetaNoLeader
        expr: absent(quarry_meta_is_leader == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No voter leads, so writes and default reads are refused. The status command says what the voters are waiting for.

      - alert: QuarryMetaNoSpareVoter
        expr: quarry_meta_spare_voters == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: One more voter failure stops writes. The status command names the voters that are missing or cut off.

      - alert: QuarryMetaSlowVoter
        expr: quarry_meta_voter_slow == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: A voter is clearly slower than the others. The status command says whether it is the network or the disk.

      - alert: QuarryMetaWrongClock
        expr: quarry_meta_clock_problem == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A voter's clock disagrees with the others, the log's time is ahead of them, or most clocks have stepped and bills wait for reset-time. The status command says which.

      - alert: QuarryMetaNodeClockOff
        expr: abs(quarry_meta_clock_seconds - timestamp(quarry_meta_clock_seconds)) > 60
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The clock of {{ $labels.instance }} differs from Prometheus's, so it may refuse S3 signatures and deadlines.

      - alert: QuarryMetaForwardingFails
        expr: quarry_meta_forwarding_fails == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: JSON and S3 writes through {{ $labels.instance }} keep failing.

      - alert: QuarryMetaRefusingReads
        expr: sum(rate(quarry_meta_refused_reads_total[2m])) > 0.01 * sum(rate(quarry_meta_reads_total[2m]))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Over 1% of reads are refused. Listeners are overloaded, lagging or cut off.

      - alert: QuarryMetaRefusingWrites
        expr: sum(rate(quarry_meta_refused_writes_total[2m])) > 0.01 * sum(rate(quarry_meta_writes_total[2m]))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Over 1% of writes are refused. Look at the leader's load and the voters' disks.

      - alert: QuarryMetaRefusingNewKeys
        expr: quarry_meta_refusing_new_keys == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The cluster is short of disk space, or its leader of memory. The status command says which."

      - alert: QuarryMetaDiskFilling
        expr: quarry_meta_disk_free_bytes < quarry_meta_disk_reserve_bytes + 0.1 * quarry_meta_disk_bytes
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is within a tenth of its disk of being short of space."

      - alert: QuarryMetaCertificateExpiring
        expr: quarry_meta_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends within 30 days. Run credentials renew."

      - record: quarry_meta:ready_listeners
        # Only voters have is_leader.
        expr: sum(quarry_meta_ready unless quarry_meta_is_leader) or vector(0)

      - alert: QuarryMetaListenersLost
        expr: quarry_meta:ready_listeners < 0.75 * max_over_time(quarry_meta:ready_listeners[1h])
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Over a quarter of the last hour's listeners are gone or not ready."

      - alert: QuarryMetaNodeDown
        # Over a minute, here and below, since a process that exits at every start answers at times.
        expr: min_over_time(up{job="quarry-meta"}[1m]) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: QuarryMetaNodeNotReady
        # A node that is copying a checkpoint, and getting on with it, needs nobody.
        expr: last_over_time(quarry_meta_ready[2m]) == 0 unless changes(quarry_meta_catch_up_remaining_bytes[2m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /v1/status says why."

      - alert: QuarryMetaLagging
        expr: quarry_meta_staleness_seconds > 1 and quarry_meta_ready == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} lags by over a second, and is close to refusing reads."

      - alert: QuarryMetaOutgrowingMemory
        expr: quarry_meta_index_memory_ratio > 0.8
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has nearly as many keys as its memory can index. Give it more."

      - alert: QuarryMetaOutOfMemory
        expr: quarry_meta_memory_ratio > 0.95
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is close to its memory limit. Raise it, or lower --memory."

      - alert: QuarryMetaRefusingCallers
        expr: rate(quarry_meta_budget_refusals_total[5m]) + rate(quarry_meta_budget_evictions_total[5m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is short of memory or connections for its callers. Find the greedy one, or add listeners."

      - alert: QuarryMetaFrequentElections
        expr: max(quarry_meta_term) - max(quarry_meta_term offset 15m) > 5
        labels: {severity: ticket}
        annotations:
          summary: Over five elections in 15 minutes. Look at the voters' network and disks.

      - alert: QuarryMetaAuditUnfinished
        expr: increase(quarry_meta_unfinished_audits_total[1d]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} could not finish an audit of its records. Its log says why."

      - alert: QuarryMetaRepeatedCatchUp
        expr: increase(quarry_meta_snapshots_installed_total[1h]) > 2
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps falling behind the log. Give it a faster disk, or raise the log retention."

      - alert: QuarryLedgerviewNotFollowing
        # A scrape that no mirror answers must not start the five minutes again.
        expr: >-
          max by (view) (quarry_ledgerview_following) == 0
          or (group by (view) (last_over_time(quarry_ledgerview_following[15m])) unless on () quarry_ledgerview_following)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.view }} is stalled, damaged or unbuilt, so it is no basis for bills. `ledgerview status` says which, and the mirror's log why."

      - alert: QuarryLedgerviewIncompletePeriod
        # The counter misses what closed before its first scrape, and the gauge what closed a day late.
        expr: >-
          sum(increase(quarry_ledgerview_closed_periods_total{complete="false"}[1d])) > 0
          or max(quarry_ledgerview_last_incomplete_period_timestamp_seconds > 0) > time() - 24 * 3600
        labels: {severity: ticket}
        annotations:
          summary: A billing period is incomplete or provisional. The mirror's log names any gap, and the status command any step of the clocks.

      - alert: QuarryLedgerviewAbsent
        expr: absent(quarry_ledgerview_following)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: No mirror is running. If one has exited, its last line says why.

      - alert: QuarryLedgerviewDown
        expr: min_over_time(up{job="ledgerview"}[1m]) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The mirror on {{ $labels.instance }} does not answer, or keeps exiting. Its last line says why."

      - alert: QuarryLedgerviewLagging
        expr: min by (view) (quarry_ledgerview_lag_seconds) > 60
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.view }} is over a minute behind the log."

      - alert: QuarryMetaArchiveDown
        expr: min_over_time(up{job="archive"}[1m]) == 0 or (absent(quarry_archive_lag_seconds) unless on () up{job="archive"} == 0)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: An archiver is not running, or keeps exiting. Start it before the log moves on, or its archive will have a gap.

      - alert: QuarryMetaArchiveBehind
        expr: last_over_time(quarry_archive_lag_seconds[2m]) > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The archive on {{ $labels.instance }} is over a minute behind the log."

      - alert: QuarryMetaArchiveGap
        expr: time() - quarry_archive_last_gap_timestamp_seconds < 24 * 3600 and quarry_archive_gaps > 0
        labels: {severity: ticket}
        annotations:
          summary: "The archive on {{ $labels.instance }} has lost part of the log in the last day. `archive --status` says which."

      - alert: QuarryMetaArchiveBaseOverdue
        expr: time() - quarry_archive_base_timestamp_seconds > quarry_archive_base_interval_seconds
        for: 6h
        labels: {severity: ticket}
        annotations:
          summary: "The archive on {{ $labels.instance }} has needed a new base for six hours. Its log says why."

      - alert: QuarryMetaArchiveDiskFilling
        expr: quarry_archive_disk_free_bytes < quarry_archive_bytes / 10
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The archive on {{ $labels.instance }} has little room to grow. Enlarge its disk, or shorten its retention."
