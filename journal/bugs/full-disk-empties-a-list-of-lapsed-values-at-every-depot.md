# If a depot's disk fills during a compaction, every depot gives its list of lapsed values as whole and fresh, without what that epoch took

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault. If a depot's disk fills as it swaps to an epoch, every healthy depot answers 200, not stale, with none of that depot's 1,000 lapsed values, for as long as the disk is full.

**Found by:** a model testing copies, lists and retries on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: K5, "A list that is short is refused, and never passes for the whole" (docs/formats/rules-kept.md#copies). K7, a lapsed value is listed
  from the deadline on, and can be restored from any node (docs/promises.md#lapsed-values). K8 allows a gap of "some seconds after an epoch".
What a user does: runs three depots. 1,000 bookings of depot2's expire, and are listed. The operator compacts. depot2's disk fills just as it
  moves to the new epoch, and stays full. The operator asks a healthy depot for depot2's lapsed values.
Expected: the 1,000, of which both healthy depots have a copy on disk, or else 503.
Got: 200, "stale": false and no entry, at both healthy depots, for as long as that disk is full. They come back once it has room.

## The cause

Aside.pageOfPart (internal/protocol/aside/remote.go) asks the owner first, and demands only the segments that are owed. The owner answers
  from its segments, though its spool has yet to be listed: Aside.answerPage never asks lapsed.Keeper.Listed, and Lists.awaitLapsed
  (internal/daemon/lists/lapsed.go) goes on without a word after 5 s. A custodian stands in after two minutes, or an hour if the full depot ranks first
  (Keeper.seeToOthers, internal/protocol/lapsed/listing.go). But in a swarm of up to four its draft is never owed, since Aside.isKept (tend.go)
  waits for the full disk too.
Shown in 3 runs of 3. With --control the disk fills two seconds later. It waits 45 s; --long waits 200. It needs root, for a tmpfs.

## The fix

A page is refused while the custodians say that its values are only in spools. A depot whose disk fails it denies having a spool, so a custodian stands in at once, and that one's draft no longer waits for a failing disk. [Journal 371](../371-a-list-knows-that-it-is-short.md) has the options and the cost.

## The test

`TestNoNodeTakesAListForWholeWhileItsValuesAreOnlyInSpools` in `internal/protocol/lapsed` states the rule.
`lab/bugs/testdata/full-disk-empties-a-list-of-lapsed-values-at-every-depot` stages it on real nodes.
