# The network that the browser tests watch.
duration: 10m
stations:
  - name: harbour
    link: {max_mbps: 60, capacity: [[0s, 40]]}
    cameras:
      - {group: platform, count: 6, weight: 4, top: [0.8, 0.98], half_mbps: [0.3, 2.5]}
      - {group: corridor, count: 14, top: [0.8, 0.98], half_mbps: [0.1, 1]}
  - name: quay
    link: {max_mbps: 20, capacity: [[0s, 10]]}
    cameras:
      - {group: platform, count: 5, top: 0.9, half_mbps: 1}
events:
  - {at: 1s, do: blind, station: quay, for: 10m}
