# Dashboard, report and metrics

## The dashboard is only a client of the API

It could have had a server side of its own, with a stream of events and a ring of recent values for each station. We
chose static files that poll the operators' API: there is no second way in to secure, no state on a node that must
survive its loss, and the page can show nothing that `tidegate status` cannot. The price is that charts start when the
tab opens, and sample twice a second, so a queue spike of 50 ms may be missed. The overview's polls fill the charts of
every station, which softens the first.

The worry was a thousand stations. Rows are paged, and a refresh replaces only the cells that differ, which also keeps
a click from landing on a link that has just been thrown away. Measured in headless Chromium against three real
controllers with 1,000 stations and 51,950 cameras in the inventory (none sending), on a busy machine, for 20 s a page:

| page | first rows | browser's main thread | median call |
| --- | --: | --: | --- |
| overview | 407 ms | 3.3% busy | status: 95 ms, 532 kB |
| a station of 2,000 cameras | 371 ms | 5.5% busy | status: 92 ms; cameras with curves: 32 ms, 1.5 MB |

The controllers used 2.22 cores unwatched and 2.26 watched, so we built nothing cleverer.

The token travels in the address's fragment, which browsers send nowhere, and is moved at once to the tab's own storage.
A cookie would have needed a defence against forged requests, for a form that raises incidents.

## What the screenshots corrected

No browser test would have noticed these.

- A station with a silent meter showed "0.00 delivered" while its video flowed. It now shows a gap.
- The committed line hid under the estimate, which it equals except just after a drop. It is now dashed and on top.
- A new chart stretched three seconds over its whole width, with each time label twice. It now spans at least 30 s.
- The comparison of four policies cut off its last column.

## Metrics

Each node reports only itself. Fanning a scrape out to the other nodes would make one node's trouble fail every scrape.
That leaves a hole: a station whose replicas are all down would have no series, and so no alert. Hence every node
exports `station_has_leader` for every station in the directory. A link's gauges come from its leader alone, so that
they can be summed. At 1,000 stations a node's scrape has 10,064 series and takes 0.1 s.

Our first version let only leaders export alarms, since a follower's view may lag. That would have hidden a follower
that stopped on a broken ledger, the one alarm that is about the replica itself.
