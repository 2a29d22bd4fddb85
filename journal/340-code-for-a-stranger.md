# 340. Code that a stranger can take over

**Status:** built. The merge is still larger than was aimed at.

**Summary:** the merge's files are named for its parts. The logs and recovery have left the store, and two protocols have left the replica. Three words have one meaning each. None of it made the code shorter: there was next to no dead or copied code, and the moves added 700 lines, mostly of imports and comments.

## The problem

A review of `450e2491` found three very large types, a merge in one flat folder, and words with several meanings. Since then `internal` had grown to 132,400 lines, and the map in ARCHITECTURE.md had come to leave out 32 packages.

| | `450e2491` | Before | After |
|---|--:|--:|--:|
| Methods of `Store` | 204 | 254 | 189 |
| Methods of `Replica` | 206 | 185 | 158 |
| Lines in `storage/store` | | 8,578 | 6,657 |
| Lines in `replica` itself | | 5,454 | 4,830 |
| Files of over 500 lines in `internal` | | 8 | 1 |
| Lines in `crdt` | 19,300 | 22,141 | 22,564 |

"After" is `b5aef480`, which has other work too. Tests are not counted.

## What each change did

**`storage/commitlog`** has the log, the own-writes log, the superblock and recovery, and cannot import the store. Recovery is a function from the files to a result, and reaches the store through the few calls of its `Target` and `Owner`. That took about 30 methods and ten fields from `Store`.
The review had asked for a function that only returns a plan. But the own-writes log may be larger than memory, so its changes must be applied and flushed as they are read.

**`store.Repairs`** has the 34 methods that mend a running store. This is the weaker move. They stop commits, so they keep a pointer to the store and take its locks. A package would have had to export those.

**`replica/losses`** and **`replica/revoked`** have no pointer to the replica. Membership had left already, and only its wiring remains.

**Words.** A *twin* is a retry's copy, and a file's second copy is a *mirror*. *Standing* is said of claims, and the three types of that name are now `paxos.Trust`, `aside.Assessment` and `leaf.Lag`. A *ledger* is a replay's memory. The folder `ledger/` and the suffix `.twin` are stored, so they stay.

**The map** names every package, and a test keeps it so.

## Why the merge is one package

We listed which files use which declarations. Only 15 of its files need three others or fewer, and most of those are the base that all the rest use. Counters, transactions, deadlines and retries each add methods and fields to the same few types, and `State` alone has 317 methods.
Packages would need those exported, or a call through an interface for each entry. So the parts are prefixes of file names. The comparing of JSON did stand alone, and is `base/jsonvalue`.

| Part | Lines | Part | Lines | Part | Lines |
|---|--:|---|--:|---|--:|
| retry | 3,209 | txn | 2,265 | aside | 1,195 |
| deadline | 2,997 | write | 1,863 | fold | 1,166 |
| merge | 2,619 | cache | 1,821 | quarantine | 611 |
| replay | 2,610 | counter | 1,549 | damage | 542 |

## Why it is no shorter

The aim was 19,300 lines, apart from what format 8 needs. That is missed by over 3,000.

- We had guessed that format 8 held a good part of the growth. It is 24 tests of the format, and nearly all switch off a newer rule. There is nothing to put in a file of its own.
- `deadcode` found one function that neither a program nor a test reaches, and that is public API. It found eight that only tests reach, which the simulator and other packages' tests need.
- A search by types for names that are never read found two methods and three fields worth deleting. None was in the merge.
- Of the 60 longest repeats, all but six are in tests. Those six are tables, imports, or only alike in shape.
- `tideline digest` keeps its fallback for earlier builds, since the upgrade runbook has operators take their digests, perhaps with the new program.

We did not read every rule for whether a newer one covers it. Fewer lines need fewer rules, which changes verdicts. [Journal 146](146-a-smaller-merge.md) has a design that might meet the aim.

## How we know that nothing changed

A history's hash covers every frame and every answer to a write, with their times. Across each change that did more than move declarations, between 12 and 24 histories kept their hashes and their counts of rare paths. No golden file changed.

## What is left

*Segment* still means both a stretch of the log and a file of values set aside. `aside.go` in the store is about slow writes, and not those lists. *Folder* is a directory, a type of the fold, and a node in a homecoming.
