# What `tidegate demo` plays: two small stations, a 40% drop, an incident and a killed leader.
name: demo
seed: 1
duration: 48s
warmup: 12s
stations:
  - name: harbour
    link:
      max_mbps: 260
      capacity: [[0s, 200], [16s, 200], [16.2s, 120], [24s, 120], [24.2s, 200]]
    cameras:
      - {group: platform, count: 48, weight: 4, top: [0.8, 0.98], half_mbps: [0.3, 2.5], steep: [1, 2], scene_every: 60s}
      - {group: concourse, count: 48, weight: 2, top: [0.8, 0.98], half_mbps: [0.15, 1.5], steep: [1, 1.6], scene_every: 60s}
      - {group: corridor, count: 64, weight: 1, demand_mbps: [2, 8], top: [0.8, 0.98], half_mbps: [0.08, 1], steep: [1, 1.3], scene_every: 60s}
  - name: market
    link:
      max_mbps: 150
      rtt: 30ms
      capacity: [[0s, 110], [15s, 125], [30s, 95], [48s, 115]]
    cameras:
      - {group: platform, count: 30, weight: 4, top: [0.8, 0.98], half_mbps: [0.3, 2.5], steep: [1, 2], scene_every: 60s}
      - {group: corridor, count: 50, weight: 1, demand_mbps: [2, 8], top: [0.8, 0.98], half_mbps: [0.08, 1], steep: [1, 1.3], scene_every: 60s}
events:
  - {at: 29s, do: incident, station: harbour, group: platform, cameras: 20, for: 14s}
  - {at: 36s, do: kill, node: "leader:harbour", for: 6s}
