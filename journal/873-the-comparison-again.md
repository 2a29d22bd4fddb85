# The comparison again, and what round trips rule out

2027-01-10

**Status:** a record. Of four rows Tideline wins two and ties one. It is twice the best other system in one long row of two.

**Summary:** [the opening](871-an-opening.md) took a short return on `geo` from about 8 s to 6, and the long one is now ahead. The rest is TLS, finding the link, and TCP's slow start.

## The figures

`lab/peers` at `61dd73d4`, seeds 1 to 3, with the runs side by side on 32 cores. Each had three cores, but Yjs's and cr-sqlite's short runs shared theirs in pairs. PouchDB, NATS and cr-sqlite's long rows were not played again.

| Seconds | [Last time](248-two-nodes-again.md) | Tideline | Best other | Aim |
|---|---|---|---|---|
| long, `leo` | 2.0 to 2.3 | 1.8, 2.3, 2.4 | Yjs: 5.2, 5.4, 5.5 | half: met |
| long, `geo` | 17.6 to 22.6 | 15.5, 16.4, 17.5 | Yjs: 19.3, 21.3, 22.6 | half: missed |
| short, `leo` | 0.84 to 1.39 | 0.54, 0.56, 0.94 | Yjs: 0.55, 0.57, 0.65 | to win: a tie |
| short, `geo` | 7.4 to 8.9 | 5.6, 6.0, 6.0 | cr-sqlite: 4.0, 4.0, 5.3 | to win: missed |

## Why not all four

**Short, `geo`.** The others are told of the heal, and have no TLS, so they need 3.1 round trips. Tideline's least is 3.5, or 4.4 s, after a dial has found the link. It took 4.1 to 4.7 from the dial that got through. It receives 17 kB, which is more than TCP's first window.

**Short, `leo`.** From its first packet Tideline took 0.41 to 0.47 s, and Yjs 0.48 to 0.58. But Tideline dials once a second. Its first packet arrived after 0.09, 0.13 and 0.52 s, so the median is a lucky one: on average it would lose by about 0.4 s.

**Long, `geo`.** Half of Yjs's time is 8.4 round trips, of which the opening takes 3.5. One connection that doubles from ten packets carries about 450 kB in the rest, with no loss. The return has 600.

## A long return of a swarm on `geo`

Nine nodes at `--scale 0.1 --condense --age 2`, one run on a saturated machine: 59.9 s for a floor of 24.3. That is 2.5 floors, where it was 2.6 and the aim is 1.6.

Those that stayed sent 1.67 MB each, which is 44 s of their uplinks. Headers and acknowledgements were 29% of that, differences 35% and runs 21%. The swarm also compacted 18 s into the return, so the returners turned to a second epoch. A plain transfer gets only 74% of so thin an uplink, which alone makes 1.35 floors. Nothing here was aimed at it.

## Not done

- A row in which a third of twelve replicas return. The harness has one link and two replicas.
- One packer. All five already share package `codec`. What each has of its own is which changes to take and when, and a hand-in cannot name keys by place, since its ends are on different epochs. Only the choice between `Abridge` and `Pack` is written twice.
