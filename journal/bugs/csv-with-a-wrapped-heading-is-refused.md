# A valid CSV file is refused if a column's heading has a line break, and the message blames a fault that it does not have

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes only plain use. A valid CSV file whose heading has a line break (Alt+Enter) is refused for a "bare quote" that it does not have, and no flag gets it in.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: X5 and X2, CSV is read by the listed rules, and a refusal names the bad line [docs/formats/rules-tools.md#csv].

What a user does: types a heading on two lines in a spreadsheet ("Gross weight", Alt+Enter, "(kg)"), saves it as CSV UTF-8, and
imports it. The cell is quoted, as RFC 4180 says. The same line break in any other row is read correctly.

Expected: two documents, or a refusal which says that a heading has a line break.
Got: exit 2, `bad line 2: bare " in non-quoted-field`. The file has no bare quote, and no flag gets it in.

With --control the line break is in a row's cell. Shown in 3 runs of 3.

## The cause

internal/storage/importer/csv.go, findHeader, parses one physical line at a time and ignores the parser's error. So it takes
the cells before the open quote for the whole header, and the rest of the header for the first row.

## The fix

The header is parsed as a record, which may have several lines, and the parser's error on it is reported.

## The test

`TestNoFileIsMisreadInSilence`, in `internal/storage/importer`.
`lab/bugs/testdata/csv-with-a-wrapped-heading-is-refused` stages it on real nodes.
