# Alert rules for Prometheus. They assume that the nodes are scraped by a job named "shardline".
# A node judges its own health, and reports it in `shardline_problem`. The console and `shardline cluster status` show the same.
groups:
  - name: shardline
    rules:
      - alert: ShardlinePartitionsStalled
        expr: shardline_problem{name="partitions_stalled"} > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has partitions that do not serve."
          description: "`shardline cluster status` names the nodes that they wait for."
      - alert: ShardlineDeposed
        expr: shardline_problem{name="deposed"} > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses clients, since a standby of its cluster has been promoted."
          description: "Send the clients to the promoted cluster. If the promotion was a mistake, see `shardline cluster reinstate`."
      - alert: ShardlineAuditLogFailing
        expr: shardline_problem{name="audit_log_failing"} > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit log, and so refuses logins."
          description: "Its messages say why. It takes logins again within a second of the repair."
      - alert: ShardlineRebuildsWaitForRoom
        expr: shardline_problem{name="rebuilds_wait_for_room"} > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has no room to rebuild some partitions, which will soon refuse writes."
          description: "Start the node that is down, or add one. `shardline cluster status` says how much is lacking."
      - alert: ShardlineFilesLost
        expr: shardline_problem{name="files_lost"} > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No node can supply some files of cold rows to {{ $labels.instance }}."
          description: "Bring back a node that had them, restore a backup, or accept the loss."
      - alert: ShardlineOutcomesUnknown
        expr: shardline_problem{name="outcomes_unknown"} > 0
        labels: {severity: page}
        annotations:
          summary: "Clients of {{ $labels.instance }} have got 08007."
          description: "A partition did not answer for 10 s. `shardline_outcome` settles each one."
      - alert: ShardlineLockHeldLong
        expr: shardline_problem{name="lock_held_long"} > 0
        labels: {severity: page}
        annotations:
          summary: "A transaction has waited over 5 s for a row on {{ $labels.instance }}."
          description: "`shardline_lock_waits` names the holder, and `pg_terminate_backend` ends it."
      - alert: ShardlineOverloaded
        expr: shardline_problem{name="overloaded"} > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is refusing transactions."
          description: "Look for a held lock or a slow statement, and else add nodes."
      - alert: ShardlineTransactionsFailing
        expr: shardline_problem{name="transactions_failing"} > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Over a fifth of the transactions on {{ $labels.instance }} fail."
          description: "`shardline cluster status` has the commonest error, and the console shows the statements."
      - alert: ShardlineConnectionsFull
        expr: shardline_problem{name="connections_full"} > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is refusing logins, since it has too many connections."
          description: "Close idle connections, or raise `--max-connections`."
      - alert: ShardlineMemoryFull
        expr: shardline_problem{name="memory_full"} > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has refused new rows in the last minute."
          description: "Delete rows, drop a slot that is not read, or add nodes."
      - alert: ShardlineDiskFull
        expr: shardline_problem{name="disk_full"} > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is refusing new rows, since its disk is nearly full."
          description: "Enlarge the disk, delete rows, or add nodes."
      - alert: ShardlineSlotLost
        expr: shardline_problem{name="slot_lost"} > 0
        labels: {severity: page}
        annotations:
          summary: "A replication slot has lost changes, and expiry is paused."
          description: "Catch its consumer up from the tables, and then resume expiry."
      - alert: ShardlineArchiveBehind
        expr: shardline_problem{name="archive_behind"} > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The archive lacks over 10 s of the commits on {{ $labels.instance }}."
          description: "Look at the store, and at the network to it."
      - alert: ShardlineStandbyBehind
        expr: shardline_standby_lag_seconds > 15
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The standby {{ $labels.instance }} is {{ $value | humanizeDuration }} behind."
          description: "`shardline cluster status` shows each node's errors."
      - alert: ShardlineNoArchive
        expr: max without (instance) (shardline_problem{name="no_archive"}) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The cluster has no archive, so only its last backup could be restored."
          description: "`shardline backup --continuous` starts one. A promoted standby needs its own."
      - alert: ShardlineArchiveFailing
        expr: shardline_problem{name="archive_failing"} > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot use the archive."
          description: "`shardline cluster status` shows each node's errors."
      - alert: ShardlineArchiveLacksBases
        expr: shardline_problem{name="archive_lacks_bases"} > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has partitions that may not be restorable."
          description: "Look at the store, and at the network to it."
      - alert: ShardlineArchiveStale
        expr: shardline_problem{name="archive_stale"} > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "No instant of the last two minutes can be restored."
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
          description: "Start it again. If it is gone for good, run `shardline cluster remove`."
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
      - alert: ShardlineTransactionsSlow
        expr: shardline_problem{name="transactions_slow"} > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Over a fifth of the transactions on {{ $labels.instance }} take more than a second."
          description: "The console shows the statements that take the most time."
      - alert: ShardlineFeedBehind
        expr: shardline_problem{name="feed_behind"} > 0
        labels: {severity: ticket}
        annotations:
          summary: "A slot's consumer is over five minutes behind."
          description: "`pg_replication_slots` shows which. Its changes take memory until it reads them."
      - alert: ShardlineExpiryPaused
        expr: max without (instance) (shardline_problem{name="expiry_paused"}) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Expiry is paused for some tables, so they grow."
          description: "`shardline_expiry` says which, and why. Once their consumers have every row, call `shardline_resume_expiry`."
      - alert: ShardlineExpiryBehind
        expr: shardline_problem{name="expiry_behind"} > 0
        labels: {severity: ticket}
        annotations:
          summary: "Expired rows are not being deleted on {{ $labels.instance }}."
          description: "`shardline_expiry` says why."
      - alert: ShardlineCertificateExpiring
        expr: shardline_problem{name="certificate_expiring"} > 0
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
          description: "Renew it with `shardline certs`, and send the node SIGHUP."
