# Why 14 lists were refused on 600 nodes

2027-01-10

**Status:** a fault in the search is fixed, and has a test. That it was the cause on 600 nodes is an inference, and the fix has not run there. Two faults in the hand-over are open.

**Summary:** in `scatter` at `ad90c811`, 14 stayers' searches for their dropped values disagreed with the fold's tally, and their lists were still refused at the audit. The search could overlook a tombstone in the parent, and so find too many.
The way out, by custodians, is slow in a large swarm. We know of no way in which it loses a value, but a short list can pass for whole meanwhile.

## What the logs show

| Depots | The search ahead | The search at the swap |
|--:|---|---|
| 386 stayers, 200 returners | matched | not needed |
| 13 stayers | did not | 1 or 2 too many, of about 12,000 |
| depot 30 | did not | 9,671 of 11,665 |

The homecoming was committed as epoch 8. Epoch 9 came 258 s later, and the audit began after 383 s. No log says how far the custodians had got, and the disks are gone.

## Why the search found too many

**Shown.** A cut need not be causally closed: it may have a write, and lack the value that the write replaced. The fold then keeps a tombstone, which has no writer, and names that value.
The value's depot searches only those documents of the parent that mention it. `Finder` saw such a name in a record, but not in a cell. So the depot took its value for unreplaced, saw that the next epoch lacked it, and counted it as dropped.

Both searches share that step. The test logs `dropped=1 found=2 same=false ahead=false` without [the fix](bugs/search-for-dropped-values-takes-a-replaced-one-for-beaten.md), which is to look for names in cells too.

**Inferred.** That this befell the 13. It fits: only stayers search the parent, epoch 7 was cut under live writes, and both searches failed at the same depots. We have not found why [the earlier run](960-why-43-depots-found-too-few-dropped-values.md) showed no surplus.
Depot 30 probably failed ahead for the same reason. It swapped 24 s after the commit, and found 17% too few, as the 43 of that run did whose pins had lapsed.

**Neither of the two recent changes is needed for it.** The test does not use the look at the draft (`1886d570`), and the search at the swap never does. All 14 had `expected=true`, but so had 370 of the 400 stayers. `3c05e514` changes only when a depot gives its word.

The fix reads nothing more from the disk. The stories of seeds 1 to 40, 233 and 4314 are the same byte for byte, and in 16 of them a fold drops values. A history that met this very fault would change; we did not play all 9,600 to look for one.

## Why a depot does not settle a surplus itself

A tally is a count and a sum of hashes. One too many could as well be two too many and one missed, so the depot says `missed`. It learns which values are extra only once the custodians' have the tally.

It could look for one or two values whose hashes make up the difference. We left that out: it would have hidden this fault, does nothing for too few, and redraws the histories that have a surplus.

## Why the wait had not ended

**Shown, on up to 30 simulated depots.** Every custodian that stands in [becomes a keeper of the list](bugs/list-of-a-depot-whose-tally-differs-is-refused-for-minutes.md), and fetches the others' segments. Each list ended whole.

| Depots | Disks that took part | Segments | Copies | Refused for |
|--:|--:|--:|--:|--:|
| 12 | 8 | 24 | 98 | 3.7 s |
| 21 | 17 | 64 | 469 | 4.6 s |
| 30 | 25 | 86 | 830 | 4.9 s |

**Shown, on 600.** Two depots were profiled from 400 to 420 s after the heal, and neither is among the 14. Both were still asking, in `tendWord`, whether their own lists had been copied. So they had yet to give their word. We do not know why, nor how many were like them.
Lists are not tended while a node is rejoining. Of the 383 s that was 30 at the median, and from 23 to 232 at the 14.

**By the code, and not measured:**

- With 123 shards, each of 14 lists gets about 123 keepers. That is up to 200,000 fetches, and each keeper asks the others again after any of them, 32 questions at a time.
- From epoch 9 on, custodians' counts are neither written nor read. The depot then goes by its own spools and those of eight others. It seldom asks the custodian that leads, so it waits for `all-kept`, which needs the word of every depot in that shard. One depot like those two holds up all 14.
- **It should end.** Every step is repeated, and custodians stand in for a silent depot after 30 minutes. We cannot say when: with many silent depots that is the same costly way for each.

## Whether a value can be lost, or a list be wrong

- **Lost: not by the code, nor in any test.** A spool stays until the depot has given the exact tally, or its values are in a list that has been copied. Depot 30's other 1,994 were in those spools or on their way. The audit did not check that.
- **Too short: yes, for a while.** After a later epoch [a short list can pass for whole](bugs/short-list-passes-for-whole-after-a-later-epoch.md). We staged that with two epochs among 20 depots. Depot 30 was refused when it was asked, and had folded two shards itself.
- **Too long: yes, as the rules allow.** The 13 list their extra values until the custodians' are all there, or for good if that takes over an hour. Depot 30 will get values that were overwritten after the cut. Since epoch 9 came first, [it keeps those that it overwrote itself](bugs/slow-depot-lists-a-value-that-it-has-rewritten-since-a-homecoming.md) before that epoch's cut, too.

## Wrong guesses

- **A returner had seen the value.** Then a bundle would have replaced it. But a backlog begins after all that any returner has seen.
- **Any such tombstone would show the fault.** Our first two tests passed. The write that lacks its predecessor makes a conflict, which changes the document's flag, so the fold writes a new record. It takes a document that has a conflict already. That run ended with 216,220 of those.

The next large run should log `same=true` at every stayer, and record when each depot gives its word.
