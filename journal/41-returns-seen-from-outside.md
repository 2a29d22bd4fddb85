# Returns, seen from outside

2027-01-04. All runs were on twelve cores of one shared machine, with a load average of up to 134.

## The problem

The promises were listed once more, from the documents alone and by someone who had not read the store's code. What had changed since [the last check](34-a-third-outside-check.md) was just what its rounds seldom or never reached.

| Promised, but not judged from outside | Now |
|---|---|
| A change is never shown without its causes merely because a depot is away. Chance had found that case once in about 500 rounds | `--story glimpse` |
| Meanwhile the others stay current, converge and compact. Convergence was judged only with all nodes back | A lull in the writes, while the depot is away |
| `tideline_changes_unshared` never understates | `unshared-counted` |
| Backlogs that travel as runs, from groups that stayed in touch, through kills and cuts. No writer had had 4,096 changes to send | `--story convoy` |
| Totals stay exact through pooling, retries and discards. A deleted counter had had one increment | `--tally` |
| Discards under load, the wait's bounds in bytes, clocks that disagree | [Still not reached](../docs/promises.md#not-seen-from-outside) |

Old seeds keep their requests and faults.

## How to know the right answer

- **A glimpse ends after so many bytes, not seconds.** Links take varying times to come up, so a fixed time would seldom fall in mid-backlog. The report counts the scrapes at which changes were waiting, which shows that the aim is true.
- **Backlogs are old families of keys, in batches of 400.** So all the old checks judge them. The keys slide along, so that each backlog has creations, and other writers' edits of them.
- **A tally is judged by sums,** since a pool has no writer. Each increment adds to a common total and to its client's own field, and the one delete pins what it saw.
- **Unshared writes** are the difference between a node's last acknowledged change and the most that any other node's clock admits to.

## What it found

Both came in the first round of their kind, and both are fixed.

| Seed | What a client saw |
|---|---|
| 195648411 | **An empty disk never joined,** and a returning depot stayed on its old epoch. On slow links an epoch came every 7 s, and each sent the fetch back to its start, after about 200 kB. Writes had not stopped, so the fifth promise held, but nothing bounded it |
| 231386594 | Discarding one writer's entry changed the `time` of the pooled entry beside it, at the next compaction. The sums were exact |

## Where the check was wrong

**Seed 339606730** had a discard take 3,019 more than the audit had listed. Two late epochs had come in between, and pooled three writers' entries into the one discarded. The check now lists the entry again just before,
and requires that exactly that much goes. An operator runs the same risk, so it is now [a stated limit](../docs/promises.md#rarer-limits): discard only entries that are `final`.

## Every round

| Store | Old kinds | New kinds | Acknowledged writes | Cuts | Kills | Failed |
|---|--:|--:|--:|--:|--:|--:|
| `33804a3` | 105 | 3 | 562,921 | 470 | 239 | **2** |
| `7e626fa` | 24 | 181 | 1,156,244 | 1,065 | 899 | **77** |

A batch counts as one write. Every failure was one of the two above: of the 77, 72 had a pool's time move and 10 a disk that did not join.
