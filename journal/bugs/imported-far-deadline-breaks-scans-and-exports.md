# One imported deadline at "the end of time" makes export, scan and the Go client fail for all documents on its page

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a rare combination.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: X1, an export gives the documents; X2, an import names a bad line; Z4, every answer has the shape in the OpenAPI file.

What a user does: `init --import` of a line with "expires": "9999-12-31T23:59:59-05:00", the usual "never" of a database west of Greenwich.
Expected: the line is refused, or the documents can be exported.
Got: init exits 0. Reads then say "expires": "10000-01-01T04:59:59Z", which is not RFC 3339, and `export` exits 1 with no documents.

With --control the time is in UTC.

## The cause

internal/storage/importer/document.go, check puts no bound on Expires, and replica.Found takes it as it is. Only `import` cuts it.

## The fix

Both kinds of import refuse such a line, and name it. A document that was imported so before still needs a write with `ttl=never`.

## The test

`TestADeadlineThatCannotBeWrittenOutIsRefused`, in `internal/storage/importer`.
`lab/bugs/testdata/imported-far-deadline-breaks-scans-and-exports` stages it on real nodes.
