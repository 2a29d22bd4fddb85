# An import stores a row of totals, or a repeated header, as a document, and swaps the columns below such a header

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use. With text ids, a row of totals, or the second header of two joined files (after a byte order mark, or in another order), is stored as a document, and the rows below a reordered header get swapped fields, with exit 0.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: X5, "Title lines above it, empty rows and repeats of the header are passed over", and a file that can be read in two
ways stops the import [docs/formats/rules-tools.md#csv; docs/cli.md#importing-records-and-csv].

What a user does: imports, with text ids such as M1,
1. two files that a spreadsheet saved as CSV UTF-8, joined by `cat`, so that the second header follows a byte order mark;
2. two joined files whose columns are in another order;
3. a sheet that ends in a row of totals.

Expected: the documents M1 and M2 as in a clean file, or a refusal.
Got: exit 0 and a third document each time: "\ufeffid", "id" and "Total". In 2, M2's ship is Bergen and its port Bea.
In 3, a sum over the documents is doubled.

With --control the files have one header and no totals. Shown in 3 runs of 3.

## The cause

internal/storage/importer/csv.go, table.document, passes over only a row that equals the header byte for byte, in
the same order. The one guard against such rows, in table.value, needs a column with both numbers and text.

## The fix

A row of the header's own names, in any order, is a header, and the rows below follow it. One that is only like it stops the import.
So does a row with a column's sum and one more sign of totals. A sum alone would refuse the records 1, 2 and 3. A row of averages is still taken for a record.

## The test

`TestNoFileIsMisreadInSilence`, in `internal/storage/importer`.
`lab/bugs/testdata/csv-import-stores-totals-and-second-headers-as-documents` stages it on real nodes.
