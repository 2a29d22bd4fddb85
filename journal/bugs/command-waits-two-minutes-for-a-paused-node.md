# A command, or the Go client, takes two minutes to notice a paused node, and four to give up

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: G5, they "ask again after a connection has been dead or an answer silent for 30 s" [docs/formats/rules-tools.md#slow-and-dead-links].

Expected: `get --retry-for 0` exits 5 after about 30 s.
Got: it is still waiting after 50 s.

With --control the node is not paused.

## The cause

client/client.go, answerWithin gives every request two minutes to begin its answer, even one that asked for no wait.

## The fix

After ten seconds with no answer the client asks for `/healthz`, and gives up if that is silent for twenty. A shorter wait for all would fail a compaction or a digest, which may rightly take long.

## The test

`TestAPausedNodeIsToldFromABusyOne`, in `client`.
`lab/bugs/testdata/command-waits-two-minutes-for-a-paused-node` stages it on real nodes.
