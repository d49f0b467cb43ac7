# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - name: a failover and other passing troubles raise nothing
    interval: 10s
    input_series:
      - {series: 'tidegate_station_has_leader{job="tidegate", instance="n1", station="quay"}', values: 1 1 0 0x30}
      - {series: 'tidegate_station_has_leader{job="tidegate", instance="n2", station="quay"}', values: 1 1 0 1x30}
      - {series: 'tidegate_station_alarm{job="tidegate", instance="n2", station="quay", code="floors_do_not_fit"}', values: _ _ 1 stale}
      - {series: 'tidegate_station_cameras_unleased{job="tidegate", instance="n2", station="quay"}', values: 0 0 90 0x30}
      - {series: 'tidegate_station_cameras_silent{job="tidegate", instance="n2", station="quay"}', values: 0 3 3 0x30}
      - {series: 'tidegate_station_incident_refusals_total{job="tidegate", instance="n1", station="quay"}', values: 7 7 0x30}
      - {series: 'tidegate_directory_leading{job="tidegate", instance="n2"}', values: 0 0 0 1x30}
      - {series: 'up{job="tidegate", instance="n1"}', values: 1 0 0 1x30}
    promql_expr_test:
      - expr: max_over_time(ALERTS{alertstate="firing"}[5m])
        eval_time: 5m
        exp_samples: []

  - name: each lasting trouble raises its own alert, once
    interval: 10s
    input_series:
      - {series: 'tidegate_station_has_leader{job="tidegate", instance="n1", station="a"}', values: 0x30}
      - {series: 'tidegate_station_has_leader{job="tidegate", instance="n2", station="a"}', values: 0x30}
      - {series: 'tidegate_station_alarm{job="tidegate", instance="n1", station="b", code="needs_recovery"}', values: 1x30}
      - {series: 'tidegate_station_alarm{job="tidegate", instance="n1", station="c", code="replica_broken"}', values: 1x30}
      - {series: 'tidegate_station_alarm{job="tidegate", instance="n1", station="d", code="floors_do_not_fit"}', values: 1x30}
      - {series: 'tidegate_station_alarm{job="tidegate", instance="n1", station="e", code="meter_silent"}', values: 1x30}
      - {series: 'tidegate_station_incident_refusals_total{job="tidegate", instance="n1", station="f"}', values: 0x10 1x20}
      - {series: 'tidegate_station_cameras_unleased{job="tidegate", instance="n1", station="g"}', values: 4x30}
      - {series: 'tidegate_station_cameras_silent{job="tidegate", instance="n1", station="h"}', values: 2x30}
      - {series: 'tidegate_operator_incident_refusals_total{job="tidegate", instance="n1"}', values: 0x10 5x20}
      - {series: 'tidegate_node_alarm{job="tidegate", instance="n2", code="disk_failing"}', values: 1x30}
      - {series: 'tidegate_directory_leading{job="tidegate", instance="n1"}', values: 0x30}
      - {series: 'up{job="tidegate", instance="n3"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname, station, instance) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="TidegateNoLeader", station="a"}', value: 1}
          - {labels: '{alertname="TidegateNeedsRecovery", station="b"}', value: 1}
          - {labels: '{alertname="TidegateReplicaBroken", station="c"}', value: 1}
          - {labels: '{alertname="TidegateFloorsDoNotFit", station="d"}', value: 1}
          - {labels: '{alertname="TidegateMeterSilent", station="e"}', value: 1}
          - {labels: '{alertname="TidegateIncidentRefused", station="f"}', value: 1}
          - {labels: '{alertname="TidegateCamerasUnleased", station="g"}', value: 1}
          - {labels: '{alertname="TidegateCamerasSilent", station="h"}', value: 1}
          - {labels: '{alertname="TidegateOperatorIncidentRefused", instance="n1"}', value: 1}
          - {labels: '{alertname="TidegateNodeAlarm", instance="n2"}', value: 1}
          - {labels: '{alertname="TidegateNoDirectory"}', value: 1}
          - {labels: '{alertname="TidegateNodeDown", instance="n3"}', value: 1}
    alert_rule_test:
      - alertname: TidegateCamerasUnleased
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: tidegate, station: g, severity: critical}
            exp_annotations: {summary: "4 cameras at g are heard, but get no grant"}
