# A removed ship that is given a new name, as its alarm says, never hands in another write, if it is partial or they are urgent

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a rare combination. A removed partial leaf, or a leaf with --urgent, that is started under a new name as its alarm says, is refused for good, so neither its old nor its new acknowledged writes (the urgent ones, at a full leaf) ever leave its disk.

**Found by:** a model testing leaves on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: V8 (docs/runbooks/new-depot.md#a-removed-depot-that-returns: with its folder and a new name, each of its writes lands),
L2 and D2. The ship's own alarm says: "To bring them in, enroll a new name, and start this same data folder with that credential".

What a user does: two ships write at sea, and are removed meanwhile. One is a partial leaf. The other has every key, and --urgent.
Each is enrolled under a new name, with the same prefixes, and started on its folder. Its clients write again.

Expected: the old and the new writes reach the depots, as those of a leaf with neither setting do.
Got: none does. The new ones get 200 all the same, and status calls the second ship current. The alarm upstream_refuses advises
enrolling it with its old prefixes, which it has. Neither ship can make a backup.

## The cause

internal/storage/extract/guard.go, CheckSpans, takes only writers that have the certificate's name (checkWriter). It also
refuses the row that the leaf wrote in its old listing when it was told of its removal (membership's NoteRemoval, let through by
Holder.CheckWrite). The upstream then ends the link, before any later change.

Seen in 3 runs of 3, at both ships. With --control they are leaves with every key and no urgent prefix.

## The fix

A lane is now guarded by its leaf's certificate, so that of a leaf with every key is not guarded at all. From a partial leaf, an upstream also takes the writers of a removed name that was never a member's, and the row that repeats that removal.

The price: a partial leaf with a changed program could write, within its own prefixes, under a removed leaf's name. Naming the old name in the new certificate would close that, but would strand every ship that is enrolled as the alarm says.

## The test

`TestARemovedPartialLeafHandsInUnderANewName` in `lab/leafsim`.
`lab/bugs/testdata/renamed-leaf-can-never-hand-in-its-partial-or-urgent-writes` stages it on real nodes.
