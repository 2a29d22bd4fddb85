# A batch with `Tideline-After` was judged in a view that did not show the write

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a chain of conditional writes over several depots, and a batch at another whose link to the first was slow.

**Found by:** a tester of the clients and connectors, on real nodes.

## How it showed

The write had arrived, but waited for an earlier claim. A single patch with the header waited too. A batch did not, and got 412 for a condition that was true after that write.

## The cause

The node looks for a waiting write under the keys that the URL names. A batch has its keys in its body, so the node asked only whether the write had arrived. It did the same for a retry or a discard by id.

## The fix

A batch waits again once it is parsed, for each of its keys, within the same time. A retry or a discard waits for its entry's key.

## What it cost

With the header, a batch takes one more look-up for each key. It gets 503 where a single edit would.

## The test

`TestEveryWriteWaitsUntilItsKeysShowTheWritesThatItFollows` in `internal/server/httpapi`.
