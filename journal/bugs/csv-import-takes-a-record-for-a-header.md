# A CSV record whose key is spelt like its column's name is now refused with no way round, or dropped in silence

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes to compaction and the clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use.
Promise: X5 (docs/formats/rules-tools.md#csv): only repeats of the header are passed over, and only a header with other columns stops the import.

A list of languages has the column "id", and Indonesian's code is "id".
Expected, and so with f4a07a2b: three documents. Got: "it looks like a second header", wherever the row is put. If its other cells
are empty, the row is dropped, and the import exits 0.

## The cause

f89d3892, table.takeHeader (internal/storage/importer/header.go): keysInPlace alone makes a header, though no other cell is a
heading. With --control the code is "ind".

## The fix

The key's own name makes a header only with another heading, or if the keys above it have digits.

## The test

`TestNoFileIsMisreadInSilence`, in `internal/storage/importer`.
`lab/bugs/testdata/csv-import-takes-a-record-for-a-header` stages it on real nodes.
