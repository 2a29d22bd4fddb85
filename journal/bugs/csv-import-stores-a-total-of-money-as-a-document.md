# A CSV import still stores the row "Total" as a document, if it sums money, stands above the records, or comes to zero

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes to compaction and the clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use.
Promise: docs/formats/rules-tools.md#csv: the import stops at a row that "has the sum of a column, and ... a word such as `Total` in its key".

Expected: each import stops. Got: each exits 0, with a document for "Total".

## The cause

table.weigh and sums.matches (internal/storage/importer/totals.go) add up only bare numbers, only those above the row, and
never match 0. The fix f89d3892 is incomplete. With --control the files have no totals.

## The fix

A key that is only a word for totals, beside an empty cell, stops the import with no sum. `--text` for the key's column is the way round.

## The test

`TestNoFileIsMisreadInSilence`, in `internal/storage/importer`.
`lab/bugs/testdata/csv-import-stores-a-total-of-money-as-a-document` stages it on real nodes.
