# Moving stations between nodes

## The problem

Nodes must be added, drained and replaced with no lapse. Raft's side is routine: learner, voter, then removal. The
catch is that cameras and meters report only to the nodes that the directory lists for their station. A leader that is
taken off the list goes deaf, and a new node knows no curves.

## Options

Sixteen stations of 80 cameras on four nodes, with an incident at each every 230 ms; a fifth node is added, alone or in
place of another. Virtual time, three seeds. No option had a lapse or a refusal in 2,656 requests a run.

| Option | Last change after adding | After replacing | Slowest answer | Lost in the worst 5 s, replacing |
| --- | --: | --: | --: | --: |
| List four nodes, move the lead, then drop one (`06862c0`) | never | 6.1 s | 57 ms | 1.8 to 2.0% |
| The same, handing the lead to a node that knows no curves | never | 6.1 s | 57 ms | 2.6 to 2.8% |
| Swap one node that does not lead (`81b7cb3`, chosen) | 3.6 s | 4.1 s | 56 ms | 1.8 to 1.9% |

We built the first because it looked safest: no live replica ever goes unlisted. But it chose the node to drop in a later
round than the node to add, from loads that other moves had changed, and with stations of equal size it never came to
rest. Its own tests, on stations of random sizes, had passed. The swap has no state between rounds: every step lowers
the sum of the squared loads or empties a draining node. A follower that goes unlisted for a moment harms nobody.

The second row is why a preferred leader waits 15 s before it gets the lead. That wait first made drains take as long,
whenever the chosen heir was new or had just restarted. A draining node now hands over by itself, to whichever follower
is fittest, and the directory's choice of leader follows later.

## What is left out

- **A dead node is not replaced by itself.** On three nodes there is nowhere to go, and on twelve a reboot would start
  250 snapshots. An alarm asks the operator.
- **Load is the number of cameras**, not measured CPU, so that placement does not chase its own effects.
- **A founding placement stands** until the directory first changes or changes its leader. That lets a scenario start
  with one node leading everything.
