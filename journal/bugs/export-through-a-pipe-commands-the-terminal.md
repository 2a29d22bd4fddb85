# `tideline export | head` or `| grep` again prints a stored control character raw on the operator's terminal

**Status:** fixed

**Rank:** 1, security

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes of hangs and thin links on real nodes. The kind and rank are model-labelled.

## How it showed

Promise: CHANGELOG.md, "No command prints a stored control character raw."

Expected: U+009B is escaped, as `get`, `scan` and `changes` do into the same pipe. Got: it is raw.

## The cause

00f01e90, call.verbatim (internal/cli/terminal.go), escapes only for a character device, and so treats a pipe as a file.
TestNoCommandPrintsAStoredControlCharacter was changed to want that. With --control the command is `changes`.

To escape into a pipe too would bring back [an export that cannot be imported](export-with-escaped-controls-cannot-be-imported.md). The importer must first undo those escapes before it weighs a document.

## The fix

An export is verbatim only into a regular file. The importer undoes those escapes in a document that would otherwise be too large.

## The test

`TestNoCommandPrintsAStoredControlCharacter`, in `internal/cli`, and `TestEscapedControlsDoNotMakeADocumentTooLarge`, in `internal/storage/importer`.
`lab/bugs/testdata/export-through-a-pipe-commands-the-terminal` stages it on real nodes.
