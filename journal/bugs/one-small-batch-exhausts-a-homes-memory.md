# One batch of 79 kB, sent straight to its home, takes that node to nearly 4 GiB

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: Z5 and Z7, a burst only makes requests wait, and a node keeps within its memory; D20, a node never crashes.

What a user does: keeps a manifest of 900 kB in a zone, and sends a batch that adds to its tally 1,000 times, with a ttl.
Expected: what the same batch costs on a key outside a zone, which is a small part of --memory 768MiB.
Got: 3,900 MiB, against 45. A depot has 4 GiB in all.

With --control the key is in no zone.

## The cause

internal/replica/home/edit.go. Each edit keeps the whole document as it found it and as it left it (edit.found, edit.left)
until the batch is over, and an increment with a ttl is two edits. The budget goes by the request's size. Nothing is forwarded here,
so this is not forwarded-writes-exhaust-a-homes-memory.

## The fix

An edit lets go of both documents once it has made its copy.

## The test

`TestABatchKeepsNoDocumentForEachOfItsEdits` in `lab/zonesim`.
`lab/bugs/testdata/one-small-batch-exhausts-a-homes-memory` stages it on real nodes.
