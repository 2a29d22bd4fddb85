# Carry-over writes over a field that the kept side has removed, and deletes a document that the kept side has changed in that way

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a rare combination. carry-over writes the forked side's value over a field that the kept side removed, and deletes a document so changed, with nothing listed, even with an exact --base.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: BK8, carry-over never overwrites the kept side's changes. If the forked side "changed or deleted a document" and the kept side
  "changed the same fields", the forked side's document is listed (docs/runbooks/fork.md#2-carry-its-writes-over).
What a user does: during a fork, the kept side withdraws a permit: PATCH gate/1 {"permits": {"ada": null}}. The forked side changes one
  member of it: {"permits": {"ada": {"until": "June"}}}. The kept side also removes a field of dock/2, which the forked side deletes. The
  operator follows docs/runbooks/fork.md, with an exact --base.
Expected: both documents stay as the kept side has them, and the forked side's are listed as "both sides changed the document".
Got: "patched gate/1" and "deleted dock/2", and nothing is listed. The withdrawn permit is back, in a form that nobody wrote: it has `until`, and no `zone`.

## The cause

internal/cli/fork/plan.go, clocks.merge and hasNews, look for the kept side's changes only among the fields that show there. A removed
  field is no rival, so the forked side's value is taken for a new field. --base, which has the field, is read only for counters.
Shown in 4 runs of 4. With --control the kept side writes `false` in place of removing, and both are listed.

## The fix

Before it sets a field that the kept side lacks, deletes a document or brings its deadline nearer, it looks for the kept side's removals: among its entries, and against an exact base. With no such base it lists the key if the document has gained or lost any field in an epoch since the fork.

## The test

`TestRandomForksLoseNoWriteOfEitherSide` in `internal/cli`.
`lab/bugs/testdata/carry-over-undoes-the-kept-sides-removal` stages it on real nodes.
