# Prometheus alert rules. docs/runbooks.md has a section for each runbook label.
# Each cluster needs one job of its own, or a label "cluster" of its own within a job.
groups:
- name: rebound
  rules:
  - alert: ReboundNoMajority
    expr: >-
      max by (job, cluster) (rebound_ready) == 0 or absent(rebound_ready)
      or (max by (job, cluster) (max_over_time(rebound_ready[7d])) and on(job, cluster) up unless on(job, cluster) rebound_ready)
    for: 30s
    labels: {severity: critical, runbook: no-majority}
    annotations: {summary: No server can answer. Devices follow the plans that they hold.}
  - alert: ReboundServerDown
    expr: min by (job, cluster) (rebound_servers - rebound_servers_up) > 0
    for: 2m
    labels: {severity: warning, runbook: a-server-is-down}
    annotations: {summary: "{{ $value }} servers are down or have not caught up."}
  - alert: ReboundWorkerDown
    expr: max by (job, cluster, worker) (rebound_worker_up and on(instance) rebound_ready == 1) == 0
    for: 2m
    labels: {severity: warning, runbook: a-worker-is-down}
    annotations: {summary: "Worker {{ $labels.worker }} can be given no shards."}
  - alert: ReboundGatewayDown
    expr: max by (job, cluster, gateway) (rebound_gateway_up and on(instance) rebound_ready == 1) == 0
    for: 2m
    labels: {severity: warning, runbook: a-gateway-is-down}
    annotations: {summary: "Gateway {{ $labels.gateway }} is connected to no server."}
  - alert: ReboundGatewayLinkDown
    expr: min by (job, cluster, gateway) (rebound_gateway_links_down and rebound_gateway_up == 1) > 0
    for: 2m
    labels: {severity: warning, runbook: a-gateway-is-down}
    annotations: {summary: "Gateway {{ $labels.gateway }} cannot reach {{ $value }} servers."}
  - alert: ReboundCloudFailing
    expr: max by (job, cluster, code) (rebound_alarms{code=~"cloud_.*|bridge_cannot_save"} and on(instance) rebound_ready == 1) > 0
    for: 5m
    labels: {severity: warning, runbook: a-makers-cloud-is-failing}
    annotations: {summary: "Thermostats behind a bridge get no new holds, for {{ $labels.code }}."}
  - alert: ReboundBridgeAccountFailing
    expr: rebound_bridge_account_sound == 0
    for: 2m
    labels: {severity: warning, runbook: a-makers-cloud-is-failing}
    annotations: {summary: "The bridge {{ $labels.instance }} cannot open or save its account {{ $labels.account }}."}
  - alert: ReboundWebhookFailing
    expr: min by (job, cluster) (rebound_webhook_failing and on(instance) rebound_ready == 1) == 1
    for: 2m
    labels: {severity: critical, runbook: the-webhook-is-failing}
    annotations: {summary: Alarms are not reaching the webhook.}
  - alert: ReboundShardWithoutOwner
    expr: min by (job, cluster) (rebound_groups_without_leader) > 0
    for: 30s
    labels: {severity: critical, runbook: no-majority}
    annotations: {summary: "{{ $value }} groups have no leader."}
  - alert: ReboundClockDisagrees
    expr: rebound_clock_agrees == 0 and on(instance) rebound_ready == 1
    for: 30s
    labels: {severity: critical, runbook: a-clock-is-wrong}
    annotations: {summary: "The clock of {{ $labels.instance }} disagrees with the cluster's time, or the server is not sure of the time."}
  - alert: ReboundDiskFilling
    expr: rebound_disk_free_bytes < rebound_disk_warning_bytes or (predict_linear(rebound_disk_free_bytes[1d], 3 * 86400) < 0 and rebound_disk_free_bytes offset 1d)
    for: 10m
    labels: {severity: warning, runbook: a-disk-is-full}
    annotations: {summary: "The disk of {{ $labels.instance }} is nearly full, or will be in three days."}
  - alert: ReboundBackupOld
    expr: min by (job, cluster) (rebound_backup_age_seconds and on(instance) rebound_ready == 1) > 36 * 3600
    for: 10m
    labels: {severity: warning, runbook: the-backup-is-old}
    annotations: {summary: No backup has been taken for 36 hours.}
  - alert: ReboundCertificateExpiring
    expr: rebound_certificate_expiry_timestamp_seconds - time() < 30 * 86400
    labels: {severity: warning, runbook: a-certificate-is-expiring}
    annotations: {summary: "The certificate of {{ $labels.instance }} runs out within 30 days."}
  - alert: ReboundLoadAtRisk
    expr: sum by (job, cluster) (rebound_at_risk_watts) > 0
    for: 5m
    labels: {severity: warning, runbook: load-is-at-risk}
    annotations: {summary: "{{ $value }} W of grants exceed headroom that has fallen, and cannot be withdrawn."}
  - alert: ReboundDevicesSilent
    expr: sum by (job, cluster) (rebound_devices_reporting) < 0.8 * sum by (job, cluster) (rebound_devices)
    for: 5m
    labels: {severity: warning, runbook: many-devices-are-silent}
    annotations: {summary: More than a fifth of the devices are silent.}
  - alert: ReboundSheddingAcknowledgements
    expr: sum by (job, cluster) (rate(rebound_dropped_total{reason="urgent_shed"}[5m])) > 0
    for: 5m
    labels: {severity: warning, runbook: the-cluster-is-overloaded}
    annotations: {summary: Acknowledgements are being dropped for want of capacity.}
  - alert: ReboundEventShort
    expr: max by (job, cluster) (rebound_shortfall_watts and on(instance) rebound_ready == 1) > 0
    for: 5m
    labels: {severity: warning, runbook: an-event-is-short}
    annotations: {summary: "Events are expected to give {{ $value }} W less than was promised."}
  - alert: ReboundChangeOutstanding
    expr: sum by (job, cluster) (rebound_outstanding_homes{state="reachable"}) > 0
    for: 10m
    labels: {severity: warning, runbook: a-change-is-outstanding}
    annotations: {summary: "A confirmed change has yet to reach {{ $value }} homes that are within reach."}
  - alert: ReboundTransformerOverloaded
    expr: max by (job, cluster) (rebound_alarms{code="overload"} and on(instance) rebound_ready == 1) > 0
    for: 5m
    labels: {severity: critical, runbook: a-transformer-is-overloaded}
    annotations: {summary: "{{ $value }} transformers are over their limits."}
  - alert: ReboundNoticesFailing
    expr: max by (job, cluster) (rebound_alarms{code="notices_failing"} and on(instance) rebound_ready == 1) > 0
    for: 5m
    labels: {severity: warning, runbook: residents-notices-are-failing}
    annotations: {summary: "Residents' notices are not getting out."}
  - alert: ReboundBackupFailing
    expr: max by (job, cluster) (rebound_alarms{code="backup_failing"} and on(instance) rebound_ready == 1) > 0
    for: 10m
    labels: {severity: warning, runbook: the-backup-is-old}
    annotations: {summary: "Scheduled backups are failing."}
  - alert: ReboundOwnCertificateExpiring
    expr: rebound_api_certificate_expiry_timestamp_seconds - time() < 14 * 86400
    for: 1m
    labels: {severity: warning, runbook: a-certificate-is-expiring}
    annotations: {summary: "The utility's certificate on {{ $labels.instance }} runs out within 14 days."}
