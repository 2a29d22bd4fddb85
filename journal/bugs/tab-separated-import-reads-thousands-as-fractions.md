# An import reads 12.500 (twelve and a half thousand) as 12.5 without a word, if tabs or bars set the cells apart

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use. A German or Dutch sheet saved as Unicode text (UTF-16, tabs) has 12.500 and 24.000 kg imported as 12.5 and 24 with exit 0, where the same cells with semicolons stop for --decimal as promised.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: X5, "A number that can be read in two ways, such as 1,234, stops the import until --decimal says which"
[docs/formats/rules-tools.md#csv; docs/cli.md#importing-records-and-csv].

What a user does: saves a sheet of weights from a German, Dutch or Danish spreadsheet as "Unicode text", which is UTF-16
with tabs, and imports it. The weights are whole kilograms, with a point between the thousands.

Expected: the import stops and asks for --decimal, as it does for the same sheet with semicolons, and for 12,500 with tabs.
Got: exit 0 and no note. 12.500 kg and 24.000 kg are stored as 12.5 and 24, beside 950, so a query for over 10,000 kg finds nothing.

With --control the same cells are set apart by semicolons. Shown in 3 runs of 3.

## The cause

internal/storage/importer/csv.go, table.number, treats a point before three digits as doubtful only if the separator is ';'.

## The fix

A point before three digits is in doubt wherever commas do not set the cells apart. Such a file with real fractions now needs `--decimal .`.

## The test

`TestNoFileIsMisreadInSilence`, in `internal/storage/importer`.
`lab/bugs/testdata/tab-separated-import-reads-thousands-as-fractions` stages it on real nodes.
