# Counting each day's traffic

**Status:** in use. [Networks](../docs/networks.md#what-the-links-carry) is the operator's page.

**Summary:** satellite links are billed by the byte, and at the full rate a depot moves [around a terabyte a month](../docs/scale.md#what-a-month-costs) each way. Nothing showed that. Now each node counts
its own bytes a day by purpose, and keeps the count in a small file.

## The problem
There were Prometheus counters for bytes, but they start again with the process, and a depot that is cut off is not scraped. So they were least complete for the depots that an operator most wants to know about.

## The options

| Where the count lives | |
|---|---|
| Prometheus alone | It has gaps at every outage, and many sites run no Prometheus |
| The roster, so that every node has every depot's figures | 600 depots rewriting their listings would add to the traffic being counted, and make every node read the roster again each time |
| **A file at each node** | Chosen. To see another depot's figures, one must ask that depot, or scrape it |

We did not build the first two; the reasons against them needed no measuring.

**What is counted.** A carrier bills whole packets, so frames alone would understate the cost. In a swarm that writes almost nothing, headers and acknowledgements were over half of all bytes. So the total
comes from the kernel's count for each socket, and *overhead* is what the frames leave of it. It omits the first packets of dials that nobody answers, and takes every header for IPv4's.
On four nodes that exchanged 2.6 MB each, the totals were within 0.05% of their network interfaces' own counts.

**Wrong clocks.** Days are kept in the order that they were last used, not by date. Otherwise a clock that jumped ten years ahead for a moment would make every real day look old, and drop them all.

**The file is not precious.** It is saved once a minute and at a clean stop. If it is damaged, the node raises an alarm and counts from zero; it does not refuse to start.
