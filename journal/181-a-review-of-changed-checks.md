# A review of the changed checks, and of the limits

**Status:** done.

**Summary:** somebody who wrote none of it read the checks that had changed since `450e2491`, up to `fde841d2`, and the eleven limits. Four checks were weaker than they need be, and one reproduction no longer ran. They are mended, and the product passes.
Four limits are open bugs again, and six faults have got entries. This was mostly reading, with small samples, and the planted bugs were not played.

## Checks that were weakened

| Check | What it let through | Now |
|---|---|---|
| The model's `ranOutToo` | It believed any clock. Once a depot that was a year fast had written to a key, a renewed document could lose its values unlisted | The later deadline must have passed. A new story fails without that |
| A key with a postponed deadline | The simulator dropped it from every rule, even the rule that no clock loses a value | The last two checks, of superseded and of lapsed values, judge it. What it shows meanwhile is still held only to the reference |
| A sifted value on a lost disk | It was excused on the store's word that it need not wait | As before, only if no other disk had its change |
| Damage to a list | The tests of an unreadable file, of rot that nobody reads, and of a start with no room went with LevelDB | They are back, for segments, in `internal/daemon/node` |
| The reproduction of `restored-depot-lists-settled-values-while-its-keepers-are-away` | It named a test that had been renamed | It runs |

With these, 400 histories pass, and 300 with wrong clocks. Of 100 of the latter, 21 had a postponement. But no sift listed any value in the 400, so the third row is all but untried, and the histories should be made to reach it.

## Checks that were rightly changed, or are as strict

- **The model's other exceptions.** `mayHaveGoneWithItsObject` needs a write above the path that knew of the winner. `endedBothWithout` sits in a rule that any doubted clock turns off already. `expired` for part of a lost batch is what the promises say. `foundItGone` narrows a rule that is itself new, though no story pins it.
- **`TestDepotsBehindALaggingNeighbourAreStale`.** A bad link may now hurt only its own depot, so the old case demanded a fault. The case in which a majority has the backlog is unchanged. The deleted reproduction was the other one.
- **The newcomers' reproductions.** Both old forms are ordinary tests, and pass.
- **A bulk retry that leaves a hold, `12.0` as an integer, lapsed in place of `expired`, and a list that answers where it refused.** The behaviour changed on purpose, and each test asks for the exact new answer.
- **The rest** are renames, or staging with the same assertions.

## What is left looser than it looks

- The thin-link histories are new. They leave out geostationary links, and allow 5 minutes to drain, so they say nothing of the 60 s. `thin-link-slows-a-geostationary-swarm` is open for that.
- The upgrade's last check is new too. It may compact once more, which is right, since a proposal from before the upgrade must be finished. But it is skipped if any depot was destroyed. `TestUpgradeOneDepotAtATime` has neither allowance.
- `forget_test.go` passes over some names, which is now [a bug](bugs/removed-fields-names-stay-in-backups.md).
- The benchmark's audit is stricter with no loss, as it tallies by owner. With a lost machine it cannot see a double count, and that machine's increments can hide lost ones, yet it may print `sound=true`. Only a run with `lost=0` is a clean audit. Its waits now leave out the nodes that take batches, so they do not compare with earlier figures.
- The rig's record took a fold that costs 22% more statements, and said so.
- Nothing tests that a request which was held up raises no false alarm of a short list, or a confirmation beside a backlog. The test of a wide document's cost no longer covers the folding of its marks.
- Version 4 of the `time` file is no longer read, and its test has gone. `450e2491` read it, but wrote only version 5.

## The limits

A limit stands if its two histories need opposite answers, and its reproduction is one of them.

| Limit | Verdict |
|---|---|
| `sole-voter-on-an-old-copy-still-forks`, `plain-copy-and-a-laggard-say-fresh`, `restarted-voter-and-lost-newcomers-stay-stale` | Stand: a whole disk that is put back leaves no witness |
| `clock-that-nobody-can-check-ends-a-ttl-early`, `clock-that-stands-still-revives-an-expired-hold` | Stand: nor does a stop |
| `cut-off-depot-says-fresh-for-some-seconds` | Stands for some delay. Its length is a choice |
| `newcomer-lost-before-its-seat-stops-compaction` | Stands. But a newcomer that had been dead for 40 s was seated too, which is [a bug of its own](bugs/silent-newcomer-gets-a-seat.md) |
| [`slow-majority-shortens-a-ttl`](bugs/slow-majority-shortens-a-ttl.md) | Open: its reproduction is the case that its entry says can be told |
| [`fast-clocks-deadline-is-never-brought-forward`](bugs/fast-clocks-deadline-is-never-brought-forward.md) | Open: with no reboot, both histories want one answer |
| [`small-clock-error-shortens-a-ttl`](bugs/small-clock-error-shortens-a-ttl.md) | Open: the argument is for errors below a round trip, and the reproduction has 5 s |
| [`superseded-value-goes-with-two-disks`](bugs/superseded-value-goes-with-two-disks.md) | Open: four copies are a choice of cost |

## Faults that had no entry

Besides the two above, they are [a fork after a downgrade and a vouch](bugs/vouch-for-downgraded-suspended-depots-can-fork.md), [a fold that changes a version](bugs/fold-changes-an-empty-documents-version.md), and needless empty entries [for a retry](bugs/fallen-retry-outlasts-its-discarded-original.md) and [for a creation](bugs/emptied-creation-is-listed-as-expired.md).

Of 80,000 mutated tales, those last two failed once each. Two more listed part of a lost batch as `expired`, after the part that lost had been discarded. That is a false alarm: the model allows the same entry until the discard takes its evidence away.
