# An export can no longer be imported if one large document has many characters from U+007F to U+009F

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes to compaction and the clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use.
Promise: `import` reads what `export` wrote (docs/cli.md).

A document of 0.8 MB holds Russian text that some program has read as Latin-1. It is exported through a pipe, and imported.
Expected, and so with f4a07a2b: both work. Got: "nothing was imported: ... document too large", for the whole file.

## The cause

e0f5f521 sends all output through `harmless` (internal/cli/terminal.go), even to a file, which makes six bytes of one or
two. The limit on a document counts them as they are spelt. With --control the text was read rightly.

## The fix

An export to a file is not escaped. To spare a pipe too was [a bug of its own](export-through-a-pipe-commands-the-terminal.md), so the importer undoes the escapes.

## The test

`TestNoCommandPrintsAStoredControlCharacter`, in `internal/cli`.
`lab/bugs/testdata/export-with-escaped-controls-cannot-be-imported` stages it on real nodes.
