# Revert deletes documents that another depot has written to since the mistake

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes only plain use. revert deletes a document that the mistake created although another depot has since put it with the same content, or removed a field of it before an epoch.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: BK6, revert deletes only a document that the depot "created in that time, and that nobody else has written to"
  (docs/runbooks/backup.md#undo-a-mistake).
What a user does: depot0 creates manifest/1 and manifest/2 in the time of a mistake. After that time, with all depots in touch, a client of depot1
  - puts manifest/1 on purpose, with the same content (a job that is run again, properly), and gets 200;
  - approves manifest/2 by PATCH {"draft": null}, and gets 200.
  The hourly epoch passes. The operator runs `tideline revert --node depot0 --since ... --until ... --yes`.
Expected: neither is deleted, since another depot has written to both.
Got: "delete manifest/1" and "delete manifest/2", and exit 0. Both are 404 everywhere, and no list has them.

## The cause

internal/cli/revert/plan.go, Mistake.Plan, takes all(live.Authors, m.made) for "nobody else has written to it". But a put leaves no
  author on a field that it does not change, and a fold forgets the author of a removal.
Shown in 4 runs of 4. With --control depot1 writes a new value to each, and neither is deleted.

## The fix

A scan for authors also gives the writes that the node holds and does not show, and says whether an epoch may have dropped any. A document is deleted only if that history is whole, and names nobody else. A put that changed nothing keeps the fields too.
After a fold, a document from which another depot removed a field is byte for byte one that never had it. So it is `unsure`, and `--assume-no-others` is the way on. See [journal 400](../400-the-repair-tools-do-not-guess.md).

## The test

`TestRevertOfRandomHistoriesKeepsEveryGoodWrite` in `internal/cli`.
`lab/bugs/testdata/revert-deletes-a-document-that-another-depot-wrote` stages it on real nodes.
