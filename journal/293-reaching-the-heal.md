# Reaching the heal for less

**Status:** built, and compared on small swarms. It has not run on 600 nodes, so the times for that size are estimates.

**Summary:** 600 nodes took 462 s to reach the heal on `freight`, 1,774 on `scatter` and 383 on `contend`, at 0.27 core-hours a second. The benchmark now plans its writes ahead, can leave out
those that no measured epoch shows, and can heal one swarm several times. We expect about 290, 710 and 290 s, and 140 for a later heal of `freight`. Only the later heal is the severalfold gain that we wanted.

## Where the time went

- **The benchmark's own arithmetic.** To leave out replaced values, each machine makes up the whole swarm's writes: 72 million for an hour. The nodes' logs show 10 to 15 idle seconds before each stretch of `freight`.
- **Increments.** Every node takes in a row for each depot that added to a counter, and the fold then adds them up. They are two thirds of an hour of `scatter`.
- **Not mainly the links,** which was our first guess. An hour of `scatter`'s age, 16 million rows, spread in 77 s with no shaping. An hour of the outage has as many, and one node took those in 78 s over shaped links.

## What changed

| Change | Its own gain |
|---|---|
| Each machine plans its played writes while the nodes are busy | Takes about 40 s of one core off `freight`'s path, and 65 off `scatter`'s |
| The planning is cheaper, for the same writes: a table in place of a search, and scattered rows visited in a tight loop | An hour of 100 depots: `freight` 2.3 to 1.4 s, `scatter` 4.9 to 3.5 |
| `--condense`: the age in one epoch, with one writer to a counter | A depot's rows for a day, among 600: `freight` 44,000 to 18,700; `scatter` 432,000 to 18,700, where two hours were 54,000. One fold fewer |
| `--condense`: a value is sent only in the hour that last sets it, and a counter's earlier increments with its last | `scatter`'s first two hours: 24,700 and 41,000 rows to 1,300 and 5,300. `freight`: 5,200 in all to 4,500 |
| `--condense`: lone depots book through the others' compactions | Not measured. Those took 80 s of `contend`'s 383 |
| `--then`: another outage on the same swarm | On 15 depots, 18 s from the audit's end to the heal, for 45 to 57 s from a start |
| The floor is worked out during the audit | Not measured |

## Is the return any kinder?

A dropped write keeps its place in its batch, so changes are about as many. Each field last changes in the same epoch, so the stamps are the same.
`TestCondensedEffectsLeaveTheSameEpoch` holds that to a model. These are real-size depots on two saturated cores, so only the bytes mean much.

    tideline-lab bench rejoin --depots 15 --scale 0.005 --link-scale 1 --moment 0.3 --margin 3s --unpinned

| | Before | Condensed | A second heal |
|---|--:|--:|--:|
| `freight`, seeds 11 and 14: seconds to the heal | 50, 45 | 34, 34 | |
| the difference, kB | 93.7, 89.4 | 90.7, 89.5 | 86.7, 89.0 |
| documents with conflicts | 2,452, 2,634 | 2,459, 2,660 | 4,342, 4,813 |
| runs and the changes after them, kB sent by a depot (14) | 79 | 88 | 89 |
| `scatter`, seeds 11, 13 and 14: seconds to the heal | 152, 114, 111 | 76, 57, 60 | |
| the difference, kB | 380, 430, 426 | 388, 422, **356** | |
| documents with conflicts | 14,420, 14,394, 14,408 | 14,416, 14,401, 14,411 | |
| runs and the changes after them (14) | 660 | 680 | |
| `scatter` on 6 depots, seed 14 three times: the difference | 118, 108, 107 | 115, 105, 116 | |

One condensed difference was 16% smaller. The last row shows that one seed's varies by a tenth from run to run either way, and seed 12 gave 341 kB without condensing.
We put that down to how many writers' totals miss the last cut, but did not count them.

## What we did not do

- **Unshaped links during the hours.** A node learns its uplink only at a start, and a restart closes totals and leaves voters unsure. With only the delay removed, nodes would meet the heal with wrong round trips.
- **All three hours in one epoch.** Every stamp in the difference would be equal, and compress better.
- **Condensing the last hour, or folding it without load.** That is half of what is left on `scatter`. But it is where the open totals come from.
- **Condensing the stretch before the cut.** It is in the returning nodes' overlays.
- **Letting lone depots run ahead with plain writes.** More of their values would lose, and stay at home.

## Two faults on the way

On `contend` a depot [played 20 minutes into links that it did not yet know to be dead](184-six-hundred-nodes-again.md). `--real-rate-for` removes that. It makes the return easier, so it is a flag of its own, and the report states it. Its effect has not been measured.

A real node refused `/metrics?census=false`, and the report left out its table of bytes without a word. A test now asks for that table.
