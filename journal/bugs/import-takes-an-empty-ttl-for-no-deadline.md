# An import makes a hold that never expires out of "ttl": "" or null

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes only plain use.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: Z3, an empty or null ttl is refused, since it is probably an unset variable; X2, an import names a bad line and writes nothing.

Expected: exit 2, as the same edit in a batch gets 400.
Got: exit 0, and a document with no deadline.

With --control the ttl is 1h.

## The cause

internal/storage/importer/document.go, check cannot tell an empty TTL from one that was left out.

## The fix

Such a line is refused, as it is in a batch.

## The test

`TestAnEmptyTTLIsRefused`, in `internal/storage/importer`.
`lab/bugs/testdata/import-takes-an-empty-ttl-for-no-deadline` stages it on real nodes.
