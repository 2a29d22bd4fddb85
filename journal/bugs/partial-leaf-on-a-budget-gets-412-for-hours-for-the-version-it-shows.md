# At a linked partial leaf that has used under 3% of its budget, a read-and-If-Match loop gets 412 for hours, though nobody else writes the key any more

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes to clocks and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use (--monthly-budget, one large update, then one write to the key at a depot).
Promise: PL6, L8; docs/leaves.md#the-budget: its own writes and its clients' questions are never held back.
Expected: after a 412 the client can read the newer version, and its second try wins, as before.
Got: every read gives the refused version until the next paced update, which is hours off.

With --control there is no large update.

## The cause

68d6fd54, a regression that only its bug's file admits, and no document. After a refusal proxy.Forwarder.send calls HurryWithinBudget,
which does nothing whenever the budget has any wait, and the refusal carries neither the document nor its version.

## The fix

A 412 for a write that names a version fetches an update, as a grant does, unless the budget is spent. Other refusals keep to the budget's pace.

## The test

`TestRefusedClaimsKeepToTheBudget` in `lab/leafsim`.
`lab/bugs/testdata/partial-leaf-on-a-budget-gets-412-for-hours-for-the-version-it-shows` stages it on real nodes.
