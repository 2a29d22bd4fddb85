# `revert --node DEPOT` deletes the bookings, and undoes the conditional edits, that clients of a partial leaf made, so a crane is granted twice

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes only plain use.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Takes: plain use.
Promise: BK6, revert changes only what the named depot took, and deletes only documents that it created; a field that another has changed is kept
  (docs/runbooks/backup.md#undo-a-mistake: "Name the depot that took the bad writes").
What a user does: a client of depot0 makes one bad write. In the same minute a client of a ship, a partial leaf whose upstream happens to be depot0, claims a crane
  and edits a document with If-Match. The operator reverts depot0's minute.
Expected: the bad write is undone, and the ship's writes stay, or are `unsure`.
Got: the ship's claim is deleted and its edit put back, with exit 0, in no conflict or list. A rival then gets the crane.

With --control the ship's upstream is depot1.

## The cause

the upstream makes a partial leaf's conditional writes under its own writer (internal/replica/proxy, partial.go), and internal/cli/revert/plan.go, Mistake.made,
  goes by the writer's depot. It is the twin of revert-undoes-other-depots-writes-in-a-zone, but these are ordinary keys, so leaving zones alone does not mend it.

## The fix

Before a depot writes for a leaf, it notes the key's first letters in a document of the swarm's. Under such keys, what it wrote with a condition, or what an epoch holds, is `unsure` unless `--leaves` is given. It costs one read for each forwarded write, and one small write for each new prefix; neither was timed. What f4a07a2b wrote for a leaf has no such note.

## The test

`TestRevertLeavesWhatADepotWroteForAPartialLeaf` in `e2e`.
`lab/bugs/testdata/revert-undoes-a-partial-leafs-claims` stages it on real nodes.
