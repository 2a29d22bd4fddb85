# A worker loses its claim on a job, yet the writes that it made with If-Match of that very claim's version stand, and oust the winner's

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use. A worker loses its conditional patch of a job's owner, but its later batch with If-Match of that claim's version stands and ousts the winner's: the job is final as owner=early, result=late, and the loser is paid (C10).

**Found by:** a model testing claims, counters and deadlines on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: C10, the loser "also loses the rest of its batch, and any later claims that relied on this one" [docs/promises.md#claims];
C1, a write with If-Match is made only if the document has that version. docs/applications.md#claims advises claiming a field by a conditional patch.

What a user does: two workers that are out of touch each claim one job, by a patch of `owner` with If-Match. Each then finishes it with a batch that
sets `result`, with the version that its claim returned as `if_match`, and pays itself. The one that claimed later finishes first.

Expected: the earlier claim stands, with its result and its pay. The later claim and its batch are quarantined.
Got: the job is final as {"owner": "early", "result": "late"}, which neither depot ever had. The loser's batch stands, though the version that was its
condition has been undone, so the loser is paid. The winner's batch is quarantined as `lost-claim`.

With --control each batch writes `owner` again. Shown in 3 runs of 3.

## The cause

internal/crdt/write.go, claimFields, and txn_claim.go, editor.follow and restOn. A conditional patch rests only on the claims of the fields that it
writes, though its condition named the version of the whole document.

## The fix

From format 10 on, a claim on a version falls with the transactions that wrote that version (`editor.restOnVersion`). `If-Match: *` does not. `lab/model` checks the rule. See [journal 360](../360-what-a-claim-rests-on.md).

## What it cost

A record names the provisional writers of its version: under 17 in a document of 200 claimed members.

## The test

`TestAClaimFallsWithTheClaimsThatWroteItsVersion` and `TestClaimsOnAWideDocumentsVersionStaySmall`, in `internal/crdt`. `lab/bugs/testdata/loser-of-a-claim-keeps-the-writes-made-on-its-version` stages it on real nodes.
