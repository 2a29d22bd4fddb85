# A CSV import still takes a second header for a record, and files the cells below it under the wrong names, if only the key's heading differs

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes to stalls and to the clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use.
Promise: X5; docs/formats/rules-tools.md#csv, "The import stops at a header with other columns".

Two joined files are headed Ship,From,To and Ship name,To,From.
Expected: the import stops. Got: exit 0, a document "voyage/Ship name", and a voyage whose ports are swapped.

## The cause

dccea9e2 is incomplete (f4a07a2b does the same). table.takeHeader (internal/storage/importer/header.go) returns as soon as the key's
heading is missing, before it counts the other headings that are alike. With --control the second header says Ship.

## The fix

A row whose cells are mostly headings, and at least two, stops the import whether or not the key's is among them. It costs a look-up for each cell, which was not timed.

## The test

`TestNoFileIsMisreadInSilence`, in `internal/storage/importer`.
`lab/bugs/testdata/csv-import-swaps-columns-below-a-header-that-renames-the-key` stages it on real nodes.
