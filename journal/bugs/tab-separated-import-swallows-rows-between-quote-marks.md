# An import of a tab-separated file drops rows without a word, and gives one row another's number

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use. In a tab-separated file as sqlite3, mysql or COPY write it, a cell that begins with a quote mark swallows all rows up to one that ends with one (inch or ditto marks): rows are dropped and one gets another's weight, with exit 0.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: X2 and X5, an import names a bad line and then writes nothing, and cells may be set apart by tabs
[docs/formats/rules-tools.md#import-and-export and #csv].

What a user does: imports a tab-separated file as PostgreSQL's COPY, `mysql --batch` or sqlite3's `.mode tabs` write it. That
format has no quoting. One note begins with a quote mark that is not closed, and a later one ends with an inch mark.
Two ditto marks in a column do the same.

Expected: five documents, or a refusal that names the line.
Got: exit 0, "imported 3 documents". M3 and M4 are missing, and M2 has M4's weight, with the two rows inside its note.

With --control the notes have no quote marks. Shown in 3 runs of 3.

## The cause

internal/storage/importer/csv.go, table.reader, applies the quoting of RFC 4180 to tab-separated text too, and
nothing doubts a quoted cell that holds whole rows, tabs and line ends included.

## The fix

Between tabs or bars, a row of several lines is refused if each of those lines has as many cells as the header. Spreadsheets do quote there, so quoting cannot simply be turned off.

## The test

`TestNoFileIsMisreadInSilence`, in `internal/storage/importer`.
`lab/bugs/testdata/tab-separated-import-swallows-rows-between-quote-marks` stages it on real nodes.
