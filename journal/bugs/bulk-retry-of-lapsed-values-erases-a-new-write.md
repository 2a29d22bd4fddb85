# A retry of lapsed values by filter writes over a client's confirmed put, and gives its document a deadline

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes only plain use. While `quarantine retry --reason lapsed` runs, about 1 in 200 confirmed puts of those keys at the same node is replaced by the expired value and given a deadline, and is in no read, conflict or list.

**Found by:** a model testing copies, lists and retries on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: B1 and D2, a confirmed write is shown, listed, or replaced by a write that had seen it. And a retry of lapsed values by filter
  "refuses any that would change a value that shows", and "leaves the deadline of any other [document] as it is"
  (docs/formats/rules-api.md#values-kept-aside; docs/runbooks/quarantine.md#what-expired).
What a user does: bookings expire by too short a `ttl`. The operator runs `tideline quarantine retry --reason lapsed --node depot0 --prefix booking/`.
  Meanwhile clients of that depot, who miss their bookings, put them again with new values and no `ttl`. There is no fault.
Expected: each put that got 200 shows. Either it came after the retry and replaced that, or it came before and the retry was refused.
Got: some documents have the lapsed value again, with a deadline. The client's value is in no read, conflict or list on any node.

## The cause

internal/daemon/lists/lapsed.go, Lists.reviving, reads the document and finds none. operator.go, Lists.Restore, then writes a patch
  with a `ttl` and no condition. A put that is committed between the two, or is still waiting for its sync at the read, is replaced.
Shown in 4 runs of 4. With --control the clients finish before the retry begins, and nothing is lost.

## The fix

A retry is now one change, which is checked, written and settled under the writers' lock, by the code that retries quarantine entries (`crdt.Change.RetryKept`). [Journal 370](../370-one-retry.md) has the options and the cost.

## The test

`TestRetriesOfLapsedValuesThatRaceWritesAndEachOther` in `internal/daemon/node` fails without the fix.
`lab/bugs/testdata/bulk-retry-of-lapsed-values-erases-a-new-write` stages it on real nodes.
