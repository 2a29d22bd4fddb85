# A benchmark of a fleet

2027-01-10

**Status:** superseded by [journal 1030](1030-fitting-3000-sites-in-half-an-hour.md).

**Summary:** `bench fleet` plays hubs, depots that only dial out, and partial leaves, in a swarm with a made-up past. It is meant for 3,000 sites, and has been run with 15. [The sizing guide](../docs/scale.md#measuring-a-fleet) says how to run it.

## Figures

Both are single runs on one busy machine, with 3 hubs, 3 depots, and ships on 150 kbit/s.

| Ships | Documents of a site | The past | Returning ships current | All converged and moved | Audited | Violations |
|--:|--:|---|--:|--:|--:|--:|
| 9 | 2,000 | 300 writers, 60 days | 5 s | 20.4 s | 60,000 | 0 |
| 6 | 500 | 100 writers, 30 days | 6.8 s | 9.6 s | 12,000 | 0 |

The second went through `on-each-machine`, as two machines on loopback. In the first, the last to be done were the dead hub's ships, which wait 14 s for a silent upstream.

## What a large run should look at

- A hub's epoch, which reads each of its leaves' keys, and a dead hub's hundred ships arriving at the others.
- The full nodes' memory: [the index of 30 million documents](880-sealing-old-cuts.md#figures) is held twice during a fold.
