# `revert --node SHIP` undoes a partial leaf's plain writes, leaves its conditional ones, and reports "0 kept, and 0 that cannot be told"

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use.

**Found by:** a model testing the upgrade to format 10 on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use.
Promise: docs/runbooks/backup.md#undo-a-mistake: "Name the depot or leaf that took the bad writes"; what the command cannot judge is `unsure`, and it says why (BK6).

A ship's client spoils two documents, one of them with If-Match, and claims a third key. With --urgent the ship is a full leaf, and the prefix is urgent.
Expected: all three are undone, or named in the plan.
Got: only the plain patch is. The other two are in no line, even with --leaves, and the exit code is 0.

With --control the three writes have no conditions.

## The cause

an incomplete fix. 41765f4f lets --node name a leaf, but its upstream makes its conditional writes as its own, and Mistake.made
(internal/cli/revert/plan.go) goes by the author's node. `may_be_a_leafs` is only looked at when --node names the depot.

## The fix

Each document that a depot may have written for a leaf in that time gets an `unsure` line, with both values and the way on. Nothing records which leaf asked, so the command does not act.

## The test

`TestRevertLeavesWhatADepotWroteForAPartialLeaf`, in `e2e`.
`lab/bugs/testdata/revert-of-a-leaf-leaves-its-conditional-writes-without-a-word` stages it on real nodes.
