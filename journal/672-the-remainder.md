# The remainder of a cut

**Status:** in use, for depots, from protocol 12. Leaves still fetch every epoch.

**Summary:** a depot that an epoch overtakes while it is catching up gets the rest of that epoch's changes, and folds. It used to fetch the whole difference, and on a link that was over half full it never caught up.

## The problem

A swarm's writes filled two thirds of a depot's link, with an epoch every 30 s. After one outage of 15 s the depot was stale at every look for seven epochs, with its link full.
The difference took two thirds of each epoch. The last third brought half of the next epoch's changes, and those were thrown away when it came.

## Options

| Option | For and against |
|---|---|
| Put off the epoch | One slow depot would hold up all |
| Fold what it has, and fetch only the ranges whose hashes differ | It gains nothing once the writes are scattered over the ranges |
| Differences from a clock | Sums and deletes have no dots, so it needs a new format |
| The rest from the neighbour's tail | That has 32 MiB. An hour of such a link is 300 MB |
| **The neighbour keeps its view of the parent** | Chosen. The changes travel as ordinary runs, and the fold's hash checks them |

A view holds memtables, and a difference from many sources is quicker in a storm. So only a depot that has been behind for 10 s with its own downlink full, or for two minutes, and outside a storm, asks for this. It says so before the swap, and an ordinary rollout keeps nothing.

## What each change gained

The simulated depot has 256 kbit/s that it has not been told of, a load of two thirds, an epoch a minute, and an outage of 20 s. The link allows it to be level about 165 s after the outage.

| Change | Then |
|---|---|
| The remainder alone | 45 to 64 s behind for good. On real nodes, 7 to 23 s |
| Gaps of over 32 KiB go to a straggler as runs | 21 to 41 s behind |
| … also just after a swap; and it asks for no second run while blocks are coming | current after 150 s, and stale again 45 s later |
| It waits for a source whose link is busy, and straggles for 30 s more | level after 165 s, and stays so |
| It straggles until it is level, and not merely current | a load of 80% converges too. Before, it fetched a whole difference for being 4 s behind |

We had guessed that the first would do. But a gap of a hundred large changes counted as short, and came as live frames of 256 KiB. Each took 8 s, so the depot took its source for stalled, and asked another for the same changes.
And it counted as starved below a tenth of a typical uplink, which is six times its whole link.

At first any depot straggled after 10 s. On `scatter` with 15 real nodes, which is too few to count as a storm, that cost time: 91.7, 58.2 and 54.3 s, against 54.8, 47.9 and 52.1 before.
In the worst run a depot took a remainder from one neighbour whose uplink was full. Hence the test of the downlink. We have not timed `scatter` again since.

Nor did we weigh the remainder at first. When 12 MB had been written and then deleted, a depot on 512 kbit/s downloaded it all, where the difference was 0.1 MB.
The neighbour now makes the difference once and says its size, and the straggler takes whichever is less: 13 s and 0.6 MB, most of it blocks already asked for, against 3 s before there were remainders. That cannot bring the old chase back: after a difference of D, in an epoch of T whose runs need R, it lacks R − (T − D), which is less than D whenever the link can carry the runs.

On real nodes the depot is now current again by the third epoch after the outage.

## What is left

- The first epoch that a depot misses altogether is still fetched whole.
- A run that lies across the cut, and has been applied, spoils the fold. The depot then fetches three epochs before it tries again.
- A depot that is current, and only seconds behind at the commit, is no straggler.
