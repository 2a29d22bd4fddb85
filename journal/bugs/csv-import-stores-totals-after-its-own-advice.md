# A CSV import stores a row of totals in silence, once the user has added the --text that the import itself asked for

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes of hangs and thin links on real nodes. The kind and rank are model-labelled.

## How it showed

Promise: X5 (docs/formats/rules-tools.md#csv), "The import stops ... at a row of totals". The same page now says that --text for the
key's column turns that off, but the advice does not, and a sheet whose keys are 1, 2, 2A cannot be imported without it.

Expected: some run names the row of totals. Got: the second run exits 0, with a berth named "Total".

With --control the keys are B1, B2A, which need no --text.

## The cause

00f01e90, table.weigh (internal/storage/importer/totals.go), gave --text a second meaning.

## The fix

`--text` has one meaning again. The way past a row that only looks like totals is `--all-rows`, which only the refusal of a row names.

## The test

`TestOnlyAllRowsTakesADoubtfulRowForARecord`, in `internal/storage/importer`.
`lab/bugs/testdata/csv-import-stores-totals-after-its-own-advice` stages it on real nodes.
