# Leaves

**Status:** in use.

**Summary:** A leaf stays outside the mesh, and pulls the net effect of the swarm's changes from one full node. At 30,000 writes a second, a month's 1,250 GB become 139 at a pace of a minute, 41 at ten, and 6.2 on epochs alone. At a pace of a second it saves little: 1,110 GB.

## The problem

Every depot takes every change, live. That is more than a small link carries, and dear on any link at sea. A ship that is away also sits on the roster, where others wait for its vote and its lists.

## What an update is

`tideline-lab bench rig --leaf --scale 1 --age 6 --seed 1` plays an hour of `freight` from 600 depots through the real store and codecs. These are bytes of payload for each write.

| Gathered for | Changes one by one, in a batch | Net effect, in a batch | Net effect, in runs with keys by place | The same, arithmetically coded |
|---|--:|--:|--:|--:|
| 1 s | 13.6 | | 12.6 | 11.6 |
| 10 s | 9.41 | 7.88 | **3.49** | 3.69 |
| 60 s | | 3.99 | **1.64** | 1.78 |
| 600 s | | 0.97 | **0.43** | 0.50 |

Two guesses were wrong. The arithmetic coder wins for a return's long runs, so we expected it to win here. And we had sent changes one by one up to 15 s, to save a scan; that limit is now 3 s.

Packing a minute takes 1.1 s of the processor, and ten minutes 3.2 s. That is too much to spend for each leaf. The choices were:

- **Fixed rounds, packed ahead,** such as every 1, 10, 60 and 600 s. They cost the same with no leaf linked, and suit few paces.
- **Rounds on demand.** Leaves of one pace fall due at the same moment. They get one round, which leaves them with one clock, so they share the next too. We chose this.

A leaf asks for an update only once it has applied the last. So nothing queues on a thin link: its updates grow longer, and cheaper for each write.

## What it reuses

An update is ordinary spans, so the merge is unchanged. Epochs come by `rejoin`, and the leaf's own writes leave by the hand-in, which works on any epoch. A leaf is fed only on its upstream's epoch, since runs name keys by their places there.

## It hands back what only it has

A leaf was to relay nothing. But if a depot feeds a leaf and then loses its disk, the leaf shows changes that no full node will ever have. To drop them would lose acknowledged writes that still exist.
So it hands in any change that a current upstream has lacked for 8 s.

## Many leaves

`bench rejoin --leaves`, on one machine of 32 cores with `leo` links, six hubs and a pace of 1 s. A third of the leaves return at once from three hours away. Each row is one run, with the processors full, and all were sound.

| Leaves | Scale | Their upstream | Until the last is current |
|--:|--:|---|--:|
| 24 | 0.2 | | 8.2 s |
| 144 | 0.02 | | 5.7 s |
| 144 | 0.02 | one killed, one behind | 9.7 s |
| 144 | 0.02 | one wiped | 8.3 s |
| 300 | 0.01 | | 7.5 s |

Leaves still write, and every clock has an entry for each writer. `BenchmarkFleet` in `lab/leafsim` makes 3,000 writes a second at six hubs.

| Writers | A node's processor, for a write | Bytes a write, at a hub | At a leaf on 60 s | A manifest |
|--:|--:|--:|--:|--:|
| 600 | 7.6 µs | 9.8 | 2.6 | 18 kB |
| 10,000 | 11.2 µs | 14.3 | 8.4 | 261 kB |
