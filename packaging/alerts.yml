# Alert rules for Prometheus. They assume that the nodes are scraped by a job named "shardline".
groups:
  - name: shardline
    rules:
      - alert: ShardlinePartitionsStalled
        expr: shardline_replicas{state="stalled"} > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has partitions that do not serve."
          description: "`shardline cluster status` names the nodes that they wait for."
      - alert: ShardlineRebuildsWaitForRoom
        expr: shardline_replicas{state="waits_for_room"} > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has no room to rebuild some partitions, which will soon refuse writes."
          description: "Start the node that is down, or add one. `shardline cluster status` says how much is lacking."
      - alert: ShardlineOutcomesUnknown
        expr: increase(shardline_transactions_unknown_total[5m]) > 0
        labels: {severity: page}
        annotations:
          summary: "Clients of {{ $labels.instance }} have got 08007."
          description: "A partition did not answer for 10 s. `shardline_outcome` settles each one."
      - alert: ShardlineLockHeldLong
        expr: shardline_oldest_lock_wait_seconds > 5
        labels: {severity: page}
        annotations:
          summary: "A transaction has waited {{ $value | humanizeDuration }} for a row."
          description: "`shardline_lock_waits` names the holder, and `pg_terminate_backend` ends it."
      - alert: ShardlineOverloaded
        expr: rate(shardline_transactions_shed_total[1m]) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is refusing transactions."
          description: "Look for a held lock or a slow statement, and else add nodes."
      - alert: ShardlineMemoryFull
        expr: shardline_memory_limit_reached > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is refusing new rows."
          description: "Delete rows, drop a slot that is not read, or add nodes."
      - alert: ShardlineDiskFull
        expr: shardline_disk_nearly_full > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is refusing new rows, since its disk is nearly full."
          description: "Enlarge the disk, delete rows, or add nodes."
      - alert: ShardlineSlotLost
        expr: shardline_feed_slots_lost > 0
        labels: {severity: page}
        annotations:
          summary: "A replication slot has lost changes, and expiry is paused."
          description: "Catch its consumer up from the tables, and then resume expiry."
      - alert: ShardlineArchiveBehind
        expr: shardline_archive_lag_seconds > 10
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The archive may lack the last {{ $value | humanizeDuration }} of the commits on {{ $labels.instance }}."
          description: "Look at the store, and at the network to it."
      - alert: ShardlineStandbyBehind
        expr: shardline_standby_lag_seconds > 15
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The standby {{ $labels.instance }} is {{ $value | humanizeDuration }} behind."
          description: "`shardline cluster status` shows each node's errors."
      - alert: ShardlineArchiveFailing
        expr: shardline_archive_failing > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot use the archive."
          description: "`shardline cluster status` shows each node's errors."
      - alert: ShardlineArchiveLacksBases
        expr: shardline_archive_partitions_awaiting_base > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has partitions that may not be restorable."
          description: "Look at the store, and at the network to it."
      - alert: ShardlineArchiveStale
        expr: shardline_archive_restorable_age_seconds > 120
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The latest instant that can be restored is {{ $value | humanizeDuration }} old."
          description: "`shardline restore --check` says what is missing."
      - alert: ShardlineArchiveGap
        expr: delta(shardline_archive_gaps[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The archive has a new gap, or a manifest that cannot be read."
          description: "`shardline restore --check` says what is missing."
      - alert: ShardlineStandbyFailing
        expr: shardline_standby_failing > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The standby {{ $labels.instance }} cannot follow the archive."
          description: "`shardline cluster status` shows each node's errors."
      - alert: ShardlineNodeDown
        expr: up{job="shardline"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          description: "Start it again, or run `shardline cluster forget`."
      - alert: ShardlineLossWouldStopPartitions
        expr: shardline_loss_exposed_partitions > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Losing one {{ $labels.loss }} would stop {{ $value }} partitions."
          description: "`shardline cluster status` says what is missing."
      - alert: ShardlineLossWouldFillMemory
        expr: shardline_loss_memory_shortfall_bytes > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Losing one {{ $labels.loss }} would fill a node."
          description: "Add nodes, or raise `--memory-limit`."
      - alert: ShardlineSlowCommits
        expr: histogram_quantile(0.99, sum by (job, le) (rate(shardline_transaction_duration_seconds_bucket[5m]))) > 0.25
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "One commit in a hundred takes over {{ $value | humanizeDuration }}."
          description: "The console shows the statements that take the most time."
      - alert: ShardlineFeedBehind
        expr: shardline_feed_lag_seconds > 300
        labels: {severity: ticket}
        annotations:
          summary: "A slot's consumer is {{ $value | humanizeDuration }} behind."
          description: "`pg_replication_slots` shows which. Its changes take memory until it reads them."
      - alert: ShardlineExpiryPaused
        expr: max without (instance) (shardline_expiry_paused_tables) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Expiry is paused for {{ $value }} tables, so they grow."
          description: "`shardline_expiry` says which, and why. Once their consumers have every row, call `shardline_resume_expiry`."
      - alert: ShardlineExpiryBehind
        expr: shardline_expiry_lag_seconds > 3600
        labels: {severity: ticket}
        annotations:
          summary: "Expired rows are not being deleted on {{ $labels.instance }}."
          description: "`shardline_expiry` says why."
      - alert: ShardlineCertificateExpiring
        expr: shardline_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
          description: "Renew it with `shardline certs`, and send the node SIGHUP."
