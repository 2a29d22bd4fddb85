# Restoring a swarm's only depot by the runbooks forks it from its ships: two epochs get one number, and confirmed writes never come back

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault (one disk is lost, and the nightly backup is an epoch old).
Promise: B2, at most one successor of an epoch; D19, a write that another node has shown, or that an epoch holds, survives the loss of its depot's disk;
  docs/leaves.md: a leaf "keeps every write ... through ... any loss of its upstream", and hands a depot's changes back. The vouch is not a wrong one by the
  documents: no-quorum.md#vouching and the alarm say to vouch once `tideline members` shows every depot in touch and on the same epoch, "or if there are none".
What a user does: runs one depot with a full leaf. Takes a backup. Both write, the leaf with ?copies=2, and an epoch follows. The depot's disk dies, and it is restored.
  The operator does what the alarm says.
Expected: the depot gets the later epoch from the leaf, or at least commits no other epoch of that number while a linked leaf is on it.
Got: the vouch and `compact` exit 0, with the leaf linked. There are two epochs 3, the leaf has a fork alarm and the depot none. Both writes, and all that the leaf
  takes from now on, never show at the depot. (A partial leaf forks too, and cannot even be carried over, as it makes no backup.)

With --control no epoch follows the backup, and the leaf hands both writes back.

## The cause

internal/replica/origin.go, mayHaveASuccessor and copyStall, and epochs.go, newest, go by members and neighbours alone. The leaf's epoch is known
  (`tideline leaves` prints it) and never used, and nothing fetches an epoch from a leaf.

## The fix

A sole voter that cannot show its disk to be the latest is stale until each of its leaves has linked, or it is vouched for. If one is on a later epoch it makes none, even with a vouch, and has an alarm. It fetches that epoch from a full leaf, which then hands back the rest (`replica/leafahead.go`).
That needs no new frame. The cost is that such a node believes a full leaf about epochs, until it has made one of its own. If only partial leaves have the epoch, it stays stale until they are removed.

## The test

`TestARestoredOnlyDepotGetsItsLaterEpochsFromALeaf` in `lab/leafsim`.
`lab/bugs/testdata/restored-only-depot-forks-from-its-leaves` stages it on real nodes.
