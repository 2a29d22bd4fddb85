# In a batch from the Go client, the empty version of an absent document makes the write unconditional

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It can happen to a Go program that copies a version into `api.Edit.IfMatch` without checking that the document exists; use `IfAbsent` when the version is empty.

## How it showed

Ada released a hold, and Bea claimed it. Ada's batch, with the version from the receipt of her delete, replaced Bea's hold. It is what is left of [an empty condition in a batch](bug-empty-condition-in-a-batch-is-ignored.md).

## The cause

`IfMatch` is a string, so the client cannot tell an empty version from no condition, and sends none.

## The fix

None has been made. The field must become a pointer, or a type that knows whether it was set, and every Go program that sets it must change. Having the client give an absent document a version that matches nothing was considered. It would mislead programs that test for the empty one.

## What it cost

Nothing yet.

## The test

The reproduction is `lab/bugs/testdata/go-batch-drops-an-empty-condition`.
