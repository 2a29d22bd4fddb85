# Rougher links for the benchmark

2027-01-10

**Status:** built. Each figure is one run of six nodes, on a machine that was busy with much else.

**Summary:** real links lose packets in bursts, drop out at each hand-over, queue deeply and are shared. And by default a node is not told its link's speed. The first three cost `freight` little. The last two each add about a third.

    tideline-lab bench rejoin --link leo,… --scale 0.05 --condense --age 2 --moment 0.5 --margin 4s --seed 65010

| Seconds to converge, for a floor of 9.2 | At `038bdaae` | At `612f6bad`, with one sender |
|---|--:|--:|
| `leo` | 13.6 | 14.2 |
| `bursts` | 13.9 | |
| `handovers` | 13.9 | |
| `deep` | 14.1 | |
| `download` | 19.0 | 19.6 |
| `untold` | 19.5 | 18.4 |
| all five | 23.2 | 25.3 |

Every audit was clean. The download got 3.4 to 4.1 of the link's 5 Mbit/s. Single runs on such a machine cannot tell the two builds apart.

- **Bursts go by time, and not by packets,** as a fade does. So an idle link's next packet is no likelier to be lost because its last one was.
- **The download is a real TCP connection,** from a namespace of its own, through the depot's queues. A fixed share of the link would not give way to the node, or make it give way.
  It uses BBR, since with 1% of loss [Linux's default carries 1.7 Mbit/s](10-transport.md), and would hardly compete on a link of full speed.
- The lengths, 50 ms for a burst and 200 for a hand-over, are our guesses. A return this short meets at most two hand-overs.
