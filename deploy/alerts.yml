# Prometheus rules. Each `see` is a heading in docs/operate/runbooks.md.
# Also alert on abreast_disk_free_bytes, at a level that suits the disk, on etcd's health and on abreast-backup.service.
groups:
  - name: abreast
    interval: 5s
    rules:
      - alert: AbreastNoPrimary
        # The second half covers a cluster of which no node answers.
        expr: max by (job) (abreast_primary or up{job=~"abreast.*"} * 0) == 0
        for: 15s
        labels: { severity: page }
        annotations: { summary: No node takes writes, see: There is no primary }

      - alert: AbreastLastBackup
        expr: abreast_members_in_sync <= 2 and abreast_members > 2 and abreast_primary == 1
        for: 2m
        labels: { severity: page }
        annotations: { summary: One more failure would stop writes, see: A node is down }

      - alert: AbreastDiverged
        expr: abreast_diverged == 1
        labels: { severity: page }
        annotations: { summary: "The data on {{ $labels.instance }} differs", see: Digests differ }

      - alert: AbreastThrottled
        expr: avg_over_time(abreast_throttled[2m]) > 0.25
        for: 1m
        labels: { severity: page }
        annotations: { summary: The primary is holding writes back, see: Writes are slow }

      - alert: AbreastTrouble
        expr: max by (job) (abreast_troubles) > 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "`abreast status` says what is wrong", see: Runbooks }

      - alert: AbreastZoneRisk
        expr: abreast_zone_risk == 1 and abreast_primary == 1
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: The loss of a zone would not be survived, see: A node is down }

      - alert: AbreastNodeDown
        expr: up{job=~"abreast.*"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} does not answer", see: A node is down }

      - alert: AbreastNotServing
        expr: abreast_ready == 0 and abreast_rebuilding == 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} refuses reads", see: A backup lags }

      - alert: AbreastLagging
        expr: avg_over_time(abreast_lag_seconds[5m]) > 0.5
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is behind", see: A backup lags }

      - alert: AbreastStoreBehind
        expr: avg_over_time(abreast_replay_slowed[5m]) > 0.1 or avg_over_time(abreast_store_pressure_ratio[5m]) > 0.25
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The store of {{ $labels.instance }} is not keeping up", see: A store is behind }

      - alert: AbreastClockSkew
        expr: abs(abreast_clock_skew_seconds) > 1
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "The clock of {{ $labels.instance }} differs from the cluster's", see: A clock is wrong }

      - alert: AbreastCertificateExpiring
        expr: abreast_certificate_expiring == 1
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "A certificate of {{ $labels.instance }} needs renewing", see: "A certificate expires, or a reload fails" }

      - alert: AbreastCertificateExpiresToday
        expr: abreast_certificate_expiry_seconds - time() < 86400 and abreast_certificate_expiring == 1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "A certificate of {{ $labels.instance }} has under a day left", see: "A certificate expires, or a reload fails" }

      - alert: AbreastReloadFailed
        expr: abreast_reload_failed == 1
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} cannot use its new users or certificates", see: "A certificate expires, or a reload fails" }

      - alert: AbreastNotCompared
        expr: >
          rate(abreast_readable_position[10m]) > 1
          unless changes(abreast_digest_position[10m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has compared no digest", see: A backup lags }

      - alert: AbreastNotScrubbed
        expr: changes(abreast_scrub_pass_ratio[2d]) == 0 unless changes(abreast_scrub_finished_seconds[2d]) > 0
        for: 1h
        labels: { severity: ticket }
        annotations: { summary: "The scrub of {{ $labels.instance }} stands still", see: A backup lags }

      - alert: AbreastArchiveOld
        # It is silent until the first archive. Lower the limit if you run a follower.
        expr: min by (job) (abreast_archive_age_seconds) > 30 * 3600
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: The last good archive is over a day old, see: Archives have stopped }

      - alert: AbreastFollowerLost
        expr: abreast_follower_lost == 1 and abreast_primary == 1
        for: 5m
        labels: { severity: page }
        annotations: { summary: The follower of the log has died, see: Archives have stopped }

      - alert: AbreastElections
        expr: max by (job) (changes(abreast_epoch[30m])) > 4
        labels: { severity: ticket }
        annotations: { summary: The primary keeps changing, see: Failovers keep happening }
