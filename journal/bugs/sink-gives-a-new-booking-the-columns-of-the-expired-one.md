# The sink gives a new booking the owner's columns of the expired one that had its key

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes a new booking at a depot that is cut off, or within 45 s of the expiry. No release has it.

**Found by:** a model testing earlier fixes on real nodes. The kind and rank are model-labelled.

## How it showed

Bea's hold showed as "paid by Ada".

## The cause

e3890b04 gave kept columns to any document that was created before the row went. A row whose delete was still waiting kept them for any document too.

## The fix

Each row [notes when its document was created](../500-a-row-that-comes-back.md), and only that document gets its columns. If another takes the key while the delete waits, the columns are kept and reset.

## The test

`TestColumnsGoOnlyToTheirOwnDocument`, in `internal/cli/sink`.
`lab/bugs/testdata/sink-gives-a-new-booking-the-columns-of-the-expired-one` stages it on real nodes.
