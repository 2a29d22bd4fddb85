# In a batch from the Go client, the empty version of an absent document makes the write unconditional

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It could happen to a Go program that copied a version into `api.Edit.IfMatch` without checking that the document exists.

## How it showed

Ada released a hold, and Bea claimed it. Ada's batch, with the version from the receipt of her delete, replaced Bea's hold. It is what is left of [an empty condition in a batch](empty-condition-in-a-batch-is-ignored.md).

## The cause

`IfMatch` was a string, so the client could not tell an empty version from no condition, and sent none.

## The fix

The field has a type of its own, so a program that copies a version into it no longer compiles. It calls `api.Matching`, which turns the empty version into a condition that is refused: with 400 by HTTP, as an empty `If-Match` is, and with 412 by an embedded node.
Having the client give an absent document a version that matches nothing was considered. It would mislead programs that test for the empty one.

## What it cost

Go programs that put a version in an `api.Edit` must change that line. One that converts the string, against the advice of the type's comment, gets the old meaning. Nothing changes on the wire.

## The test

`TestABatchWithTheVersionOfAnAbsentDocumentIsRefused` in `client`. The reproduction is `lab/bugs/testdata/go-batch-drops-an-empty-condition` (at `ad775b05`), which copies the version in if the types allow that.

## The review

A later review saw the test fail without each half of the fix: the type, and the condition that nothing meets.
