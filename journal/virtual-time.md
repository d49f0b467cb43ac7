# Virtual time, and running it on several cores

## The problem

Torture needs tens of thousands of small worlds, and tuning needs big ones, all on the shipped code and repeatable.

## One loop

Every part is an actor, so the driver is a clock, a heap of timers and a queue of messages. All messages take the same
50 µs, since the link emulator adds the delays that matter. That makes the queue a ring, already in order, whose slots
keep their buffers: no heap and no allocation for each datagram. The driver's own share of a profile of `tidewater` was
under a tenth.

A pause is a backlog of calls. That gave "paused between commit and send" for nothing: a tap on the process's datagrams
pauses it in the middle of a call, and what it goes on to send joins the backlog.

## Several cores

`drop` (400 cameras, 60 s) took 2.3 s, so I expected `tidewater` (29 times the cameras, 80 s) to take about 90 s. It took
220 s. The profile showed no hot spot, only cache misses: a station's 5 ms tick touches each camera once, and 45 other
stations run before the next. Hosts, links and meters were 79% of the time, the nodes 21%.

| Option | Verdict |
| --- | --- |
| Textbook conservative simulation, with the least latency as lookahead | Not built. The lookahead is 50 µs, or 1.6 million barriers a run. |
| Move part of the link's delay into the network between stations and nodes | Not built. The meter reports with no delay at all, and that is what the brake's speed rests on. |
| Longer ticks for the hosts | Not built. The meter sees time pass by those ticks, so results would change. |
| Stations run one window ahead of the nodes (e4729a4) | Kept. |

The last rests on an asymmetry. What stations send must reach the nodes at once, so the nodes simply run a window behind.
What nodes send is held by the link for half a round trip, so it can be handed over two windows late, with its true time
on it. With a 10 ms round trip the window is 2.5 ms. A test shows the same times as one loop gives, and another the same
bytes on one core as on all. Whether to split depends on the scenario alone, never on the machine.

`go test ./internal/sim/virtual -bench Tidewater` went from 3.0 s to 1.6 s for a virtual second, in single runs on a
32-core machine with a load average near 40. The nodes bound it. Parallel nodes would need the 50 µs lookahead.

## What virtual time cannot show

Computing is free there. Both failures under overload in [several-machines.md](several-machines.md) were invisible to it,
and to torture.
