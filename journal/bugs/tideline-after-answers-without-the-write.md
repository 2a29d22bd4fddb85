# A read with `Tideline-After` answered 200 without the write that it was told to wait for

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** A client of a key that one depot had deleted, a second had created again, and a third had edited, while one link was slow.

## How it showed

A read that named the edit was answered at once with the deleted document.

## The cause

The wait asked only whether the edit's creation had arrived. That creation was itself waiting for the delete.

## The fix

If anything in the document lacks what it builds on, the view resolves the document as a read would, and asks `State.Waiting`. The receipt of such an edit now names the delete as well.

## What it cost

A request with the header resolves those documents in which something waits.

## The test

`TestAnEditWaitsWhileItsDocumentsCreationDoes` in `internal/storage/store`.

A review played 50,000 random stories with conditions, deadlines and batches. A reader that lacked a creation or a delete always knew that it had to wait.
