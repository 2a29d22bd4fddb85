# Returns, seen from outside

**Status:** a record of checks on the first design. Its stories are still in [the check](../docs/check.md). The faults that it found were fixed in entries [43](43-concurrent-discards.md) and [44](44-a-fetch-that-is-overtaken.md).

**Summary:** random faults seldom reach the moment that matters most, the middle of a depot's return. So we gave the black-box check scripted outages that aim at it.
They showed that an empty disk on a slow link might never finish joining, and that discarded increments could come back into the quarantine.

**Background.** In a *convoy*, a group of depots stays in touch through an outage, and returns together with large backlogs. In a *glimpse*, a depot is let in just long enough to pass on part of its backlog, and is cut off again.
With `--tally`, clients increment shared counters through several epochs, so that folds add the writers' totals into one nameless sum, the *pool*. In the table of rounds, "Store" is the commit under test.

2027-01-04. All runs were on twelve cores of one shared machine, with a load average of up to 134.

## The problem

The promises were listed once more, from the documents alone and without reading the store's code. What had changed since [the last check](34-a-third-outside-check.md) was just what its rounds seldom or never reached.

| Promised, but not judged from outside | Now |
|---|---|
| A change is never shown without its causes merely because a depot is away. Chance had found that case once in about 500 rounds | `--story glimpse` |
| Meanwhile the others stay current, converge and compact. Convergence was judged only with all nodes back | A lull in the writes, while the depot is away |
| `tideline_changes_unshared` never understates | `unshared-counted` |
| Backlogs that travel as runs, from groups that stayed in touch, through kills and cuts. No writer had had 4,096 changes to send | `--story convoy` |
| Totals stay exact through pooling, retries and discards. A deleted counter had had one increment | `--tally` |
| Discards under load, the wait's bounds in bytes, clocks that disagree | [Still not reached](330-one-check-from-outside.md) |

Old seeds keep their requests and faults.

## How to know the right answer

- **A glimpse ends after so many bytes, not seconds.** Links take varying times to come up, so a fixed time would seldom fall in mid-backlog. The report counts how often a node's metrics showed changes waiting for their causes, which confirms that the cut does fall in mid-backlog.
- **Backlogs use the same kinds of key as the ordinary load, in batches of 400.** So all the existing checks judge them. New keys keep being added, so that each backlog has creations, and other writers' edits of them.
- **A tally is judged by sums,** since a pool has no writer. Each increment adds to a common total and to its client's own field, and the one delete pins what it saw.
- **Unshared writes** are the difference between a node's last acknowledged change and the most that any other node's clock admits to.

## What it found

The first two came in the first round of their kind. Each was fixed in the store, and the check left as it was.

| Seed | What a client saw |
|---|---|
| 195648411 | **An empty disk never joined,** and a returning depot stayed on its old epoch. On slow links an epoch came every 7 s, and each sent the fetch back to its start, after about 200 kB. Writes had not stopped, so the fifth promise held, but nothing bounded it |
| 231386594 | Discarding one writer's entry changed the `time` of the pooled entry beside it, at the next compaction. The sums were exact |
| 585368853 | With a fetch given twice as long each time, an empty disk still took over 60 s. It dropped three partial fetches, about 1 MB of them, for a snapshot of about 1.3 MB. Such a fetch is now finished first |
| 63751908 | **A discard was partly undone.** Two depots discarded different entries of one counter at once, and a late epoch put 530 of it back in the pool. [The cause and the cure](43-concurrent-discards.md) |

## Where the check was wrong

With **seed 339606730,** discarding a quarantine entry removed 3,019 more from a counter than the check had seen in that entry. Two epochs had come in between, and had pooled three other writers' entries into it. The check now lists the entry again just before,
and requires that exactly that much goes. An operator runs the same risk, so we documented it: discard only entries that are `final`.

## Every round

| Store | Old kinds | New kinds | Acknowledged writes | Cuts | Kills | Kills in mid-rejoin | Glimpses | Failed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `33804a3` | 105 | 3 | 562,921 | 470 | 239 | 3 | 1 | **2** |
| `7e626fa` | 24 | 181 | 1,156,244 | 1,065 | 899 | 112 | 60 | **77** |
| `72d121c` | 0 | 27 | 138,089 | 175 | 109 | 21 | 11 | **1** |
| `b1820f4` | 0 | 59 | 274,676 | 319 | 225 | 32 | 22 | **2** |
| `39e6a41` | 0 | 46 | 211,083 | 268 | 176 | 27 | 18 | 0 |
| `6108ee9` | 44 | 23 | 264,188 | 280 | 180 | 17 | 10 | 0 |
| `2f868a6` | 40 | 20 | 233,565 | 282 | 161 | 11 | 8 | 0 |
| `56efb78` | 34 | 18 | 210,055 | 232 | 140 | 11 | 8 | 0 |
| `b734ca7` | 0 | 25 | 129,067 | 139 | 101 | 17 | 11 | **1** |

A batch counts as one write. Of the 77 failures on `7e626fa`, 72 had a pool's time move and 10 a disk that did not join; some had both. The others are the five seeds above, and **seed 741521312 on `b734ca7`:** an empty disk on slow links was again still joining after 60 s of load. That limit is the check's, and no promise; but it showed [a third flaw](44-a-fetch-that-is-overtaken.md), since fixed.

**The glimpse can fail.** `60f6b3b`, from before [giving up on evidence](35-giving-up-on-evidence.md), failed 5 of 20: three by needless quarantine, two by understating unshared writes, and two by never joining, with one round doing all three.
No later store has shown the first two.

**Later.** `027ae7b` ran 91 rounds of every kind. `af24d9d` ran 87, with 334,469 acknowledged writes, 373 cuts and 226 kills. `f368d61`, which has the store's last change, ran 79. None failed.
