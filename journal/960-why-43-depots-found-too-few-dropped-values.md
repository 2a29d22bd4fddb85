# Why 43 depots found too few of their dropped values

**Status:** a fault in the search ahead is fixed, and has a test. That it was the cause on 600 nodes is an inference. [In the next run there](1070-the-return-on-600-nodes-after-the-collapse.md#the-audit), one depot found too few, and 13 too many.

**Summary:** in `scatter` on 600 nodes at 525868cd, 43 of 400 stayers found 12 to 21% fewer values than the fold had dropped. Custodians list all of them for such a depot, so we know of no way in which that loses one.
The quick search of [journal 832](832-what-a-fetch-costs-a-core.md) could miss a value in a crowded field. One miss sends a depot to the exact search, which by then may be too late.

## What the logs showed

| Stayers | The search ahead | The search at the swap | Seconds from the heal to the listing | Median lag 45 s after the heal |
|--:|---|---|--:|--:|
| 325 | matched the tally | not needed | 113 to 268 | 2.8 s |
| 32 | did not | matched | 123 to 149 | 2.7 s |
| 43 | did not | too few | 120 to 234 | 2.7 s |

All 200 returners matched ahead. The search at the swap took 7 to 42 s.

## Two faults in a row

**The search ahead** decoded only the entries that name the depot. But a value names at most four rivals, and stops naming an older one if another's value does. Two depots can each do so at once, relying on the other.
Nothing then names the first value, so the fold takes it for beaten, and drops it. The quick search saw the two earlier entries, skipped the later ones that had taken their slots, and took the value for replaced.
It now also decodes a writer's later values in any field where that writer has named the depot. That adds a look into a small map for each value that it passes over, which we have not timed at full size.

**The search at the swap** needs the overlay as it was at the cut, which a pin keeps for three memtables. After that it reads the later changes too, and misses each value that any depot has since replaced, having seen it.
That is [the old fault](bugs/slow-depot-lists-a-value-that-it-has-rewritten-since-a-homecoming.md), and it stands.

## What such a depot loses

Nothing, by the code and in the simulator. Its tally differs, so it says that it has missed some. A custodian keeps its spool until the depot has given the exact tally, or until the custodian has itself listed the values and that list has been copied.
We staged a depot that had overwritten one of three dropped values, while a neighbour overwrote another. It found one, custodians listed three, and it settled the one that it had overwritten.
So its list keeps a value that another depot replaced after the cut, which a quick search would have left out.

The large run had no audit. The one stayer whose metrics were kept had listed 1,374 values for others. It had yet to see 16 lists copied, of which seven were of the 43, so the hand-over had begun and not ended.

## Wrong guesses

- **The 75 lacked part of the cut when they looked ahead.** The cut was 23 s old by then, and they lagged no more than the others.
- **Random writes would show the difference between the searches.** They did not, among 6 depots or 40. The test stages each write.

## The test

`TestASearchAheadFindsAValueThatOnlyOverwrittenEntriesName` in `internal/storage/store`. The next large run should log `ahead=true` at every stayer that had all of the cut.
