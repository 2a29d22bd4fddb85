# The cost of live sync: packets, hubs and the processor

**Status:** in use. The aim of 1 µs to receive a change is missed.

**Summary:** at 600 writes a second, a depot's link carries 36 GB a month, where it carried 176. Each depot now costs a hub about the same, however many there are. Receiving a change still takes 2 to 3 µs.

## Packets

Seven tenths of the bytes were headers and acknowledgements. Frames were gathered for long only near the full rate, and clocks and heartbeats went in packets of their own.
Twelve real nodes on `leo`, with ten links each, made 600 writes a second. Each row is one run, in bytes a second received.

| | Changes and clocks | Headers and acknowledgements | GB a month |
|---|--:|--:|--:|
| Before | 19,994 | 47,281 | 176 |
| Frames held for 200 ms and clocks for 1 s, always | 7,684 | 9,279 | 46 |
| **Chosen** | 7,455 | 5,895 | 36 |

The second row would slow a lone write, a wait for copies, and a swarm in one building. So the chosen form has four rules.

- The hold grows with the rate, up to 400 changes a second, and with the path, up to three round trips or 250 ms. A first form reached its limit at 200 a second, and broke a test's bound on lag at 80.
- What has been gathered leaves with each heartbeat, and a clock waits for a packet that is leaving anyway. A link then carries four packets a second.
- A node's first write in two seconds leaves at once. It may still be gathered on later hops.
- So does any change that a question about copies names, at every node that the question passes.

The price is about 125 ms a hop on average, in a busy swarm on satellites.

## Hubs

A hub searched all its links for each writer in each report to each link. A link now finds a writer by its index, a report passes over the writers that have not moved, and links are found by a map.
At 30 writes a second, with all the nodes on four cores, a hub took 0.26% of a core for each of 80 depots, and 0.15% for each of 280. Two fifths of that is system calls. 570 were not run.
`TestEachDepotCostsAHubTheSame` counts the work. A report still glances at every writer, and a new link is told of them all.

## The processor

One real node took 30,000 changes a second from 600 made-up writers, passed them all on once, and had a watcher. This is a profile of 25 s, before the changes here.

| For each change | µs |
|---|--:|
| decoding, half of it misses in the dictionaries | 0.81 |
| checking, encoding and logging | 0.48 |
| the overlay, and looking for transactions | 0.76 |
| watchers and lists | 0.29 |
| the tail, half of it compression | 0.55 |
| all of receiving | 3.0 |
| sending | 1.3 |

No part is over three tenths of it, so tuning cannot reach 1 µs. That would need batches to be logged and kept as they came, and a batch can only be read with its link's dictionaries.
We removed what was plain waste: a look at the clock for each span, and a walk from the start of the tail's page for each frame.
One later profile, on a busy machine, gave 2.3 µs for receiving and 1.0 for sending. The whole node took 15% of a core in both.

In a return, writers that wait for runs are now reviewed five times a second, not fifty. A link with hundreds of runs on offer, and none to ask for, is no longer searched at every tick.
