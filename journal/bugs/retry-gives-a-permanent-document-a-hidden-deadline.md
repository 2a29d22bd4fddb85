# A retry could give a permanent document a deadline that the entry did not show

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It could happen if one key was written both with and without a `ttl`, and the write with one was quarantined and retried.

## How it showed

An entry showed only `{"note": "draft"}`. Four seconds after its retry the whole document was gone, with values that another depot had written for good.

## The cause

A retry always set the time to live that the entry's writer had asked for, and the API did not show it.

## The fix

A retry gives the time to live to a document that it creates, or puts off a nearer deadline by it. It never shortens a document's life. A retry by filter also refuses an entry that was written for good, where another entry's retry has given the document a deadline. The entry has `ttl`, in the API, the command line and the console. The model now takes a retry's deadline from the entry, where it used to accept whatever the retry wrote.

A review undid the fix and saw the test fail. It read both orders of a retry by filter, and found no way for a retry to shorten a life.

## What it cost

A retried hold does not expire if it is written over a permanent document.

## The test

`TestARetryShortensNoDocumentsLife` and `TestARetryInBulkLetsNoEntrysDeadlineTakeAnothersValues` in `internal/crdt`, `TestARetryByFilterDoesNoHarm` in `internal/server/httpapi`, and `TestTheListShowsWhatARetryWouldDo` in `internal/cli`.
