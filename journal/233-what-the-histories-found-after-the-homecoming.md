# What the histories found after the homecoming

**Status:** in use.

**Summary:** three faults were fixed: a counter that was short, a conflict that a fold made appear, and a custodian that waited for a missing file. `lab/sim/testdata/open.txt` names the histories that meet open bugs.

## Fixed

| History | What went wrong | The fix | Test |
|---|---|---|---|
| 107 at `615e163a` | A lost batch's increment was retried, the field was removed, and the batch then stood after all. The removal took the original increment for good. A later set that had seen neither beat the removal, and the counter lacked the increment | The removal's own Reset accounts for the original, so it is taken only while that stands | `TestABeatenSetDoesNotTakeTheOriginalOfARetriedIncrement` |
| 1072 at `de2028e3` | A value is no conflict while its removal waits and its writer's later write shows. That write was an increment, whose writer a fold forgets, so the fold made the conflict appear | Increments alone hide no conflict | `TestAFoldKeepsTheConflictsBesideAWritersIncrementWhileItsSetWaits` |
| 201767 at `049ce3c7` | A spool of lapsed values vanished after its index had been read. Its custodian tried it for ever, and the next would have waited an hour | A missing spool counts as a damaged one | `TestAnotherCustodianTakesOverFromOneWhoseSpoolVanishesWhileItRuns` |

The first fix does not reach a retry that copied only the later part of a running total, since a Reset cannot leave out a start. Nor does it reach a removal that is itself a retry. Those still leave a Taken. No history has shown either.
Format 8 keeps the second fault, as its rules are fixed.

## Open

- [A newcomer's homecoming holds back its listing](bugs/homecoming-holds-back-a-newcomers-listing.md): 3003, 7172, 7373, 8080 and 8236.
- [A value is listed as superseded while it still shows](bugs/value-is-listed-as-superseded-while-it-still-shows.md): 4037.
- [In format 8 a removed value comes back with its retry](bugs/removed-value-comes-back-in-format-8.md): 7822.
- [The model takes a restored disk for another depot](bugs/model-takes-a-restored-disk-for-another-depot.md): 8534.
- [Returners wait for a homecoming that nobody can lead](bugs/returners-wait-for-a-homecoming-that-nobody-can-lead.md): 89 of `TestHistoriesInAStar`.

## What a run costs

A history now takes about 2.4 s of processor time on a busy machine, over 48 of them. A quarter of that is the reference, which judges every transaction afresh.
