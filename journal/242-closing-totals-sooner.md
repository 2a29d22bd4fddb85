# Closing totals sooner

**Status:** built.

**Summary:** a depot that is cut off leaves open every total that it has begun since the last ballot. On `scatter` those were a quarter of a difference. Now a depot in touch also closes them each time that it has come to 4,096 new counters (`crdt/counter_opened.go`).
The difference falls from 80 MB to 62. The cost is that a counter which all depots add to has more totals in the overlay, and is dearer to read and write. `freight` never comes to so many.

## The problem

On the rig, 137,000 of a difference's 600,000 entries were such totals. On 24 real nodes a third were. They cost again when they go: a counter with over four makes its document unsettled, and each change of that mark writes the record again.
So a homecoming changed the records of 91% of the blocks.

## The options

| Option | Why not |
|---|---|
| Close on a timer | `freight` would pay for nothing: each of a depot's busy counters would get a total for each period |
| A first increment is closed at birth | Its tag must be unique and recognisable, which changes the merge and each codec. `freight`'s counters would need two totals, or a guess at whose document it is |
| The returner takes them from its own overlay | The rebuild would depend on just what each returner had heard, and they would still unsettle documents |
| **Close when many have been opened** | Chosen. It needs no new format |

A depot that went round one large set of counters would close for ever, and each increment would then be an entry. So only counters with none of its totals count as new, and it must have come to at least as many of those as it has opened again.
A depot that is offline does not close early, since that would only lengthen its backlog.

## Measured

`bench rig --workload scatter --seed 11 --scale 0.04 --age 2`, multiplied up, with the threshold scaled too. Statements are from the rig's recorded costs, at 0.02.

| Closing after | never | 4,096 | 2,048 |
|---|--:|--:|--:|
| the difference, MB, before [journal 243](243-coding-from-each-epochs-cut.md) | 85.9 | | 66.7 |
| and after it; the target is 64 | 80.1 | **62.4** | 61.9 |
| rebuilding, statements for each changed field | 673 | 511 | 503 |
| one edit half an hour into an epoch, statements | 128,000 | **167,000** | 185,000 |
| rows in the last half hour's runs, millions | 27.0 | | 28.8 |

The first figure for rebuilding is also from before [journal 241](241-a-rebuild-in-one-pass.md). What is left open depends on how long after its last close a depot leaves, and the rig's depots all keep one pace. At the worst moment the difference would be about 5 MB more, by estimate.
