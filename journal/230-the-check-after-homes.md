# The outside check after homes, short sums, runs in place, spent claims and the homecoming

**Status:** done. [The results](../lab/promises/results.md) have the verdicts.

**Summary:** Real nodes showed three new faults, of which two are fixed. None lost a write for good. The checks that were changed meanwhile are as strict as before, but for three narrow places.

## What was found

| Run | Fault | Outcome |
|---|---|---|
| `merge` 2080508 and `hubdisks` 2080509, with `--homecoming` | If a returner led, the cut left out the stayers' changes, but had the present time. Renewed documents expired, and later claims won | Fixed in eb164f12. Both seeds then held |
| `spent` 2080710 | Every spent claim was also listed as superseded, and its retry panicked. The drill had missed that: it showed only when the audit chanced to retry one | Fixed in 353e1454. The drill now asks |
| `outage` 2080801, with `--homecoming` | A dropped value was in no list | [Open](bugs/dropped-value-of-an-ended-document-is-unlisted-for-a-while.md). The first guess, that it was lost, was wrong |

The scenario `returns` compares 8,000 documents with an exact model. A build that counts them showed 12 runs kept in place in 40 s of it. It has five writers, so it says little of sums with hundreds.

## The verdicts

| Check | Runs | Broken in them |
|---|--:|---|
| The one before, at 6a9e8b60 to 54edf4dc | 59 | P16, P17, P24, P63, P84 |
| At 02ff76f2, seeds 2080301 to 2080313 | 13 | P17 and P84 (`upgrade`, [open](bugs/old-depots-lapsed-list-is-refused.md)), P21 (`backlog`, 2.1 s), P34 and P53 (`hubs`) |
| At cf5c7a9b and 8e493622 | 39 | P16, P21, P24, P63 |

In `hubs` 2080308, a candidate folded before the cuts was committed 68 s later, after the first audit. The claims in it then beat earlier ones that it lacked. `docs/promises.md` allows that of a provisional claim, but P34's words do not.

## The checks that were changed

| Change | Verdict |
|---|---|
| The simulator's reference has short sums, shards' spools and dropped values; four lines left `open.txt`; tests run side by side | As strict |
| `share_test.go` went with its code | The tests of shards ask the same, that any cutting gives one hash |
| The model skips spent writes | Sound: `SpentIsOver` says which may be, and each must be listed |
| The same, for a claim that was on a disk when it was copied | **Looser.** Its keys become untraceable whether or not the copy passed it on, and the reference uses the product's own `Sifts.Remove` |
| `releaseReplaced` lets go of a dropped value that a write replaced | Right in kind, but **loose**: it does not ask that the write survived |
| Two tests of `carry-over` give `--base` | **Looser, because the product is.** Without it more counters are listed and not added. The runbook says so, and the first test pins which |
| `zonesim` allows a refusal only after a new term | Stricter on the whole. It still allows any refusal of a batch, which the outside check does not |
| `TestHoldersHeardOfLateAreDialled` looks at 6 s, not 10 | Stricter: the same count, sooner |
| `join_test.go` has three folders, though a shard now has five | The same cases as before. None has five |
| The console's test allows `/v1/homes` | As strict: that reads one record for each zone |
