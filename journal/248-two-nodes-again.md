# Two nodes again

2027-01-08

**Status:** in use. One of the four aims is met.

**Summary:** we wanted half the best other system's time after a long outage, and to be within a round trip of it after a short one. Only the long outage on `leo` does that.
On `geo` the long one fell from 28 s to 20, which is now a little ahead of the others.

## The figures

These are from [`lab/peers`](../docs/comparison.md), with up to eight runs on four cores at once. The other systems were not run again.

| Seconds | Best other | Aim | Before | Now |
|---|--:|--:|---|---|
| long, `leo` | 6.6 | 3.3 | 2.0, 2.4, 3.7 | 2.0, 2.2, 2.3 |
| long, `geo` | 21.9 | 11 | 27.4, 28.9 | 17.6, 17.7, 20.2, 20.5, 21.0, 22.6 |
| short, `leo` | 0.65 | 0.74 | 0.87, 1.04, 1.18, 1.63 | 0.84, 0.89, 1.26, 1.39 |
| short, `geo` | 4.7 | 6.0 | 8.0, 8.0, 8.2 | 7.4, 7.5, 8.7, 8.9 |

A lost packet costs one or two round trips, which is most of the spread. So the short rows show no gain that we can be sure of.

## A short return, by a trace of its frames

| Step | Round trips |
|---|--:|
| a dial finds that the link is back | up to a second |
| TCP, TLS and the greetings | 3 |
| the difference; TCP's pacing spreads it over a third of one more | 1.3 |
| the neighbour's newer changes, which are asked for at the swap | 1 |
| the depot's own | 0, and was 0.5 more |

Yjs has no TLS and no second step, and is told of the heal. The greetings and the request for the difference could be one round trip, if a neighbour sent the difference unasked. We did not build that.

## What changed

- **Runs are [packed and offered before the swap](247-no-idle-links.md).** With only that, the long return on `geo` took 22.2 and 25.9 s, but see the last point.
- **A hand-in does not wait** if its first answer took a second. A few changes are then across before the fetch ends.
- **A fetch opens four more connections** to a node's only neighbour, on a long and wide path. One connection carried 3, 29, 9, 75, 26 and 52 kB in its first six round trips, as each loss stalled it.
  The others take three to be of use, so this saves about three of eleven. A thin link gets none, since they would only lengthen its queue.
- **That at first did nothing:** 20.4 to 24.9 s. The mesh took a new link's best round trip from a guess, which was bounded by the paths that it had known. So after a change from a short path to a long one it never learnt the truth. It now measures.

## Why 11 s is out of reach

That is 8.6 round trips. Finding the link and greeting take 3.6, and the runs after the swap at least 1.5. The remaining 3.5 would have to carry 460 kB, where a new connection carries about 100.
It would take a transport that starts at the link's stated speed and sends spare packets against loss, which is not TCP.
