# A depot that is restored after a homecoming lists values that never lost, and not the one that did

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination. A depot whose disk dies in a homecoming and is restored from backup is current, yet its beaten value (copies=4) is shown and listed nowhere (45 s seen, 30 min by the code), while its list answers 200 with 50 values that lost no race.

**Found by:** a model testing copies, lists and retries on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

A confirmed value is neither shown nor listed anywhere, by the code for 30 minutes.
Promise: K6 and K5 (docs/formats/rules-kept.md#in-a-homecoming): dropped values that a depot cannot find "join its list
some seconds after it is current", and a short list never passes for the whole. The 30 minutes are allowed only if the
depot "has gone or is away again". Also B1 and D2.

What a user does: a depot is backed up. It then sets a field, which reaches its neighbours, and which a depot that is cut
off sets later. Another depot overwrites 50 of its older values in the ordinary way. The absent depot returns in a
homecoming, during which the first one's disk dies. It is restored from its backup, and is current again.

Expected: within seconds its list has the value that lost, or is refused as short.
Got: for as long as the script waits, no node shows or lists that value. The depot's list answers 200, with the 50
values that were simply overwritten instead. A retry by filter would write those back.

## The cause

the depot finds its dropped values by comparing what its disk holds with the new snapshot. The backup lacks both
the value that lost and the writes over the others. finding.wordOn (internal/storage/store/dropped_word.go) takes having
found more than were dropped to mean "probably missed none", and says NoWord rather than SomeMissed. So Keeper.seeToBeaten
(internal/protocol/lapsed/beaten.go) waits for defaultStandInAfter, which is 30 minutes.

It showed in 6 runs of 6 that were staged. With --control nothing is overwritten, and the value is listed within seconds.

## The fix

A depot whose findings differ from the manifest's tally in any way says that it has missed some, so custodians add what was dropped at once, and the list is refused meanwhile ([journal 371](../371-a-list-knows-that-it-is-short.md)).
When their values have that tally, the depot settles the others that it had found (`aside/surplus.go`). That also takes away the 1% too many that most depots listed after a split. It reads its list once for each look.
To list nothing until the custodians had was rejected, since the depot's own reads would lack its beaten values meanwhile. A depot that restarts before they are done keeps its surplus, which is [an open bug](restart-after-a-homecoming-leaves-overwritten-values-listed.md).

## The test

`TestOnlyWhatNoFoldDroppedIsASurplusAndOnlyOnceAllThatIsKnown` in `internal/protocol/aside` states the rule.
`lab/bugs/testdata/restored-depot-lists-the-wrong-values-after-a-homecoming` stages it on real nodes.
