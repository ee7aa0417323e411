# Prometheus alert rules for peers that are scraped under the job "quorumcast".
groups:
  - name: quorumcast
    rules:
      - alert: QuorumcastDown
        expr: up{job="quorumcast"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The peer at {{ $labels.instance }} does not answer."
      - alert: QuorumcastCannotDeliver
        expr: quorumcast_problem{code=~"disk_write_failed|fork|certificate_refused|bundle_incomplete"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.code }}; 'quorumcast status' gives the next step."
      - alert: QuorumcastIsolated
        expr: quorumcast_problem{code="no_neighbors"} == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no neighbors, or none beyond its LAN."
      - alert: QuorumcastNeedsAttention
        expr: quorumcast_problem{code=~"log_damaged|orders_unavailable|disk_cap_exceeded|pin_damaged|listen_failed|cell_fault|witness_conflict|system_order_unapplied|upload_excessive|unsealed_orders|revocations_omitted|pages_missing|cloned_identity|successor_overdue|clock_wrong|witness_capped"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.code }}; 'quorumcast status' gives the next step."
      - alert: QuorumcastLacksEvidence
        expr: quorumcast_problem{code=~"time_unknown|fence_open|cursors_unconfirmed"} == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.code }}, so some orders cannot run; 'quorumcast status' names the missing witnesses."
      - alert: QuorumcastOrderHeld
        expr: quorumcast_consumer_held_orders > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Consumer {{ $labels.consumer }} on {{ $labels.instance }} has orders that are held ({{ $labels.reason }})."
      - alert: QuorumcastNotCurrent
        expr: quorumcast_checkpoint_age_seconds > 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} may lack orders: its last checkpoint of a witness is {{ $value }} s old."
      - alert: QuorumcastNotSynchronized
        expr: quorumcast_synchronized == 0 and quorumcast_current == 1 and quorumcast_neighbors > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has been catching up for 10 minutes."
      - alert: QuorumcastOldGeneration
        expr: quorumcast_generation < on (job) group_left max by (job) (quorumcast_generation)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has missed a rotation."
      - alert: QuorumcastOrderFailed
        expr: increase(quorumcast_consumer_results_total{result="failed"}[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Consumer {{ $labels.consumer }} on {{ $labels.instance }} failed to apply an order."
      - alert: QuorumcastOrderNotApplied
        expr: quorumcast_problem{code=~"consumer_dead|order_failed|command_skipped|order_fenced|order_overtaken|order_unverified|result_missing"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.code }}; 'quorumcast consumer list' gives the details."
      - alert: QuorumcastConsumerStalled
        expr: quorumcast_consumer_unread_orders > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Consumer {{ $labels.consumer }} on {{ $labels.instance }} has had unread orders for 5 minutes."
      - alert: QuorumcastForgeriesReceived
        expr: increase(quorumcast_bans_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "An enrolled device sent an invalid record to {{ $labels.instance }}; its log names the device."
