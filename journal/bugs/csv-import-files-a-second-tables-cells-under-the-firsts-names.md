# A CSV import again takes a second header for a record, and files the cells below it under the wrong names, if the keys are words

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes of hangs and thin links on real nodes. The kind and rank are model-labelled.

## How it showed

Promise: X5 (docs/formats/rules-tools.md#csv), "The import stops at a header with other columns".

Two lists of ships are joined in one file: "ship,owner", and then "ship,flag".
Expected: it stops. Got: exit 0, a ship named "ship", and one whose owner is Malta.

With --control the ships' names have digits.

## The cause

00f01e90, table.takeHeader (internal/storage/importer/header.go), trusts the key's heading only if a key above has a digit.

## The fix

The burden is turned round. A row whose key is the column's heading, in any case, stops the import, unless it is spelt like the key above it and no other cell is spelt like its heading.
So does a row with that heading in another column, if its key's cell is spelt like a heading and unlike the keys. `--all-rows` is the way on for a true record.
A second header that shares no heading with the first cannot be told from a record.

## The test

`TestNoFileIsMisreadInSilence`, in `internal/storage/importer`.
`lab/bugs/testdata/csv-import-files-a-second-tables-cells-under-the-firsts-names` stages it on real nodes.
