# In a batch, an empty `if_match` made the write unconditional, and an empty `ttl` made it permanent

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It could happen to a client that passed on the empty version of an absent document.

## How it showed

A batch with `"if_match": ""` answered 200, and replaced another ship's hold. `"ttl": ""` made a hold that never expired.

## The cause

The decoder could not tell a member that was empty or `null` from one that was left out.

## The fix

It keeps the text of `if_match`, `if_absent` and `ttl`, and answers 400 if one is there and is empty or `null`. In Go, the zero `api.Edit.IfMatch` still means no condition and is not sent, as its comment now says.

A review read how blank and repeated members and the command line are handled, and found no way round. The Go client still drops the condition before it is sent, which is [a bug of its own](go-batch-drops-an-empty-condition.md).

## What it cost

A client that wrote `null` for these members must leave them out.

## The test

`TestBadInputIsRefusedAndChangesNothing` in `internal/server/httpapi`.
