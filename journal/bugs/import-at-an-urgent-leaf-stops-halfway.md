# At a leaf with --urgent, a sound file cannot be imported, and part of it is written

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes only plain use.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: X1, an export followed by an import gives the same documents; X2, an import that refuses its input writes nothing.

Expected: all 1,501 documents, and exit 0.
Got: exit 2, "bad input", after the first 1,000. Each later run stops at the same place.

With --control no prefix is urgent.

## The cause

internal/cli/transfer.go, inBatches ends a batch where a zone ends, but not where an urgent prefix does,
and urgent.Leaf.nodeFor refuses a batch with keys of both kinds.

## The fix

It reads the urgent prefixes from the node's status, and ends a batch where they begin or end. That costs one request.

## The test

`TestALeafImportsBothKindsOfKey`, in `e2e`.
`lab/bugs/testdata/import-at-an-urgent-leaf-stops-halfway` stages it on real nodes.
