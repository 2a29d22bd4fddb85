# 145. The untraced leads in the merge

**Status:** a record. The fixes are in use from format 9.

**Summary:** the testing page listed 28 old seeds and seven other leads that nobody had traced. None is a loss in the present merge, as far as each could be replayed, and six seeds could not be. But following them up found seven new faults, of which three lost a value. Varying the tales that once failed found three of those, at about a tenth of the cost of a random tale.

## The 28 seeds

Each was played at `ac60e31`, where all still fail. The history's steps were written out and played on the present merge, whole and shrunk.

| Seeds | What the check said | Finding |
|---|---|---|
| 108462, 350569, 683068, 897109 | A counter showed an increment that its set had seen | They shrink to 5 to 7 steps. The present merge and model pass them |
| 585222, 883326 | A document showed in spite of a delete | The same, in 8 and 11 steps |
| 190693, 887951 | A beaten value was not listed | The same, in 7 and 8 |
| 545725, 653269, 764312 | A write was quarantined for no cause | The same, in 6 to 11 |
| 318537, 549902, 977703 | Nothing showed in a beaten value's place | A false alarm of `mayBeEmptied`, now mended. The winner's object was written over, and then made anew |
| 361442, 411571, 610947 | An acknowledged write did not show | Each was a conditional write that fell at once, and was listed as `lost-claim`. A store now judges such a write first, and refuses it (`stage.rehearse`) |
| 102851, 755579, 886932 | A depot listed a superseded value from a write that it did not hold | The list outlived the write: that disk was an old copy, damaged, or not the one that made it. A value too many is listed, and none is lost. The one that shrinks still fails as a tale, which cannot say that damage took a write |
| 440927 | A quarantine entry that the simulator did not expect | By its trace, it is that of a batch which a full disk refused after one file had it, and which the next start found. The simulator had taken it back |
| 776233 | A depot gave up writes that another held | The other had a link of 2 kB/s, and it happened 4 s after the damage. Why the answer missed them was not found. Such a write is now listed as `recovered` when it turns up, and the simulator still has the check |
| 105111, 298068, 404956, 456606, 566764 | A write was quarantined for no cause | **Not reproduced.** Their steps pass as a tale, at `ac60e31` too. In each the write was listed, so none is a loss |
| 762162 | A beaten value was on no list | **Not reproduced** either, and it was a loss then. By its trace, a depot that had seen the value's batch lose wrote the field, and its write replaced the value when that stood after all. The present merge spares such values (`sparing.go`), and every tale checks that a beaten value is listed |

Three guesses at why those six do not replay were wrong: that the tale drops edits of untraceable keys, that it writes from the whole document where a depot has a compacted one, and that it shows the model every key at once. For 404956 the tale gives the very answer that the history did, and the model allows it there.

## The other leads

| Lead | Finding |
|---|---|
| In 17 of 100,000 mutated tales, an epoch shrank what a later deadline would list | The program that mutated them was not kept, so `TestMutatedTales` was written. A trial check for it fired in 11 of 40,000. The same tales pass the rule that every value shows, is listed or has lapsed once all deadlines are past. So it is no loss: in the one that was read, the value went on showing |
| A deadline tore a batch | Twice in 40,000 fresh tales with deadlines, by [a known issue](bugs/lost-delete-lets-a-new-deadline-tear-a-batch.md) |
| A batch fell at its own depot | One cause was found and mended: the last row below |
| A late batch stood beside an `expired` entry of its depot's | The model has a rule against it, which fired only for that known issue |
| The model refuses `expired` for a batch that lost on another key | A false alarm, mended while the other part is still listed |
| A feed answers 500 with no file descriptors left | Any request that fails for that now gets 503 |
| Seed 1317151 | It passes at the commit that first named it, and at the one before. Nothing more can be learnt from it |

## What was found instead

Each has a tale in `lab/sim/testdata/tales` that fails without its fix.

| Tale | Fault | Fix | Found by |
|---|---|---|---|
| `retry-takes-a-due-series` | **Lost data.** To retry or discard an increment that raced a deadline also took the earlier ones of its series, which were due. They never lapsed | A Taken's start counts what is due by a prefix, and not only by a reading | fresh tales |
| `stranded-retry-passes-for-deleted` | **Lost data.** One depot retried an entry and another discarded it. The retry fell, and was not listed, since a delete seemed to have taken its original | That delete's `unshown` list counts there, as it does elsewhere | fresh tales |
| `due-increment-arrives-after-its-deadline` | **Lost data.** An epoch ended a document by a deadline whose writer had seen an increment that the epoch lacked. It took that too, which then neither lapsed nor was listed | A fold takes only the due increments that it has. Handing them out when they arrive was rejected: the total may have grown, and nothing says how much of it has lapsed already | fresh tales |
| `reset-and-taken-share-a-slot` | A fold listed an increment that had been deleted. It put one transaction's Reset and Taken in one slot | It unites them | fresh tales |
| `own-reset-replaced-in-one-creation` | A fold brought back a removed increment, where creations had merged and a clock had gone back | A set also takes what its writer's later Resets saw | mutation |
| `renewal-revives-a-shortened-deadline` | A put brought back a document that its own depot had cleared away | A companion's deadline stays superseded by one that lies in another creation | mutation |
| `claim-falls-to-a-displaced-deadline` | Every claim on a key was refused until the next epoch | A renewal always carries the deadline that it displaces, and not only beside a fast clock | mutation |

An eighth came from [the fix for retried increments](bugs/deleted-increment-comes-back-with-its-creation.md). Its Taken, left by a conditional write in a lost creation, passed for an edit there, and turned that entry's reason to `deleted` (`taken-is-no-edit`).

All seven are one mechanism overlooking another, as most before them were. [A smaller merge](146-a-smaller-merge.md) would have none of these mechanisms.

## The model

`wasOutlastedByALaterDeadline` was wrong in three ways, not one. A third deadline can end the document first though its writer had not seen the later one. A write can find that so, as well as an epoch. And the later deadline may itself have passed before its own creation was renewed.
Each exception needs the very epoch or write that ended the document, and the rule that nothing is lost to a clock does not use any of them.

One rule was added, for [what a retry has copied](bugs/deleted-increment-comes-back-with-its-creation.md). Its first three forms were too strict. They took a delete of the original for one of the copy, a retry that waited for one that showed, and overlooked a concurrent set that had not seen the increment.

[The simulator's page](../lab/sim/README.md#failures-that-are-known) has the false alarms that are left.
