# If two depots retry one entry, what the second depot then deletes, removes or resets comes back

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It can happen if two depots that are out of touch retry the same quarantine entry, and a client of the later one then deletes or removes what was restored; retry at one depot only.

## How it showed

Both depots restored a document. A client of the second deleted it, or removed a field, or set its counter. After the return the document was as first restored, on every depot.

## The cause

Each retry writes copies of its own, in a new incarnation if the document is gone. The later retry falls, and its depot's later edits name only the copies that fell.

## The fix

No code was tried. A snapshot now keeps the `Settle` of every retry, which is half of what is needed. The rest is to make the standing retry's copies answer to the repeat's name:

1. The fold keeps a mark of the repeat too, for edits that arrive later.
2. A causal context that covers the repeat replaces the first retry's copies, and nothing else of that writer's.
3. If both created the document, the repeat's incarnation is read as the first's, and a reading of the repeat's total as one of the first's.

Claims and batches name incarnations in their records, so the replay must know of the alias as well. If only one of the two created the document, or one held more of the entry, step 3 does not apply, and increments need another answer.
The model's `hiddenFrom`, `mayHaveSeemedVoid`, `forgotten` and `mayBePermanent` excuse this bug, and must go with it.

## What it cost

Nothing yet.

## The test

There is none in the ordinary suite yet. The reproduction is `lab/bugs/testdata/delete-after-a-double-retry-is-undone`.
