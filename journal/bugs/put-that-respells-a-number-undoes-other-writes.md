# A put that only respells a number can undo a final claim, a removal or a counter, and erase a conflict

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It can happen if a client reads a document and puts it back through a JSON library that respells numbers, as `9` for `9.0`, while another depot writes that field. A patch that names only what it changes is safe.

## How it showed

A review of [the fix that keeps a put's digits](put-keeps-the-old-digits-of-a-number.md) had a client change one field and respell another. That fix brought in all of these:

- The respelt value of a claim that then lost showed in place of the final claim's.
- A conflicting value that the same depot had written was no longer listed under `conflicts`.
- `5.0` for `5`, beside an increment of 1, left the field at 1, and listed `5.0` as a conflict.
- A field that another depot had removed came back.

If the number is a counter, or came from a clock that is ahead, the respelt value also beats a real edit.

## The cause

That fix wrote a plain value of its own, and only dated it early. So the value outlived the claim or the value that it respelt, took its writer's one slot in the field, and was no base for increments.

## The fix

That fix was taken back, before any published commit had it.

## What it cost

The lesser bug of [the old digits](put-keeps-the-old-digits-of-a-number.md) was open again, until it was fixed in another way.

## The test

`TestAPutThatOnlyRespellsANumberUndoesNothing` in `internal/crdt`.
