# `watch --docs` and `changes` print a document's control characters raw, so a stored value can command an operator's terminal

**Status:** fixed

**Rank:** 2, security

**Exposed:** It takes a rare combination. `changes`, `watch` and `get` print a value's C1 controls (U+009B) raw, though `scan` quotes them; no document promises this in words.

**Found by:** a model testing access and erasure on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: docs/security.md#what-is-trusted (clients that exceed their role); internal/cli/print.go, printable, which quotes
  "text that would break a table or command a terminal". No document promises it in words.
What a user does: a client stores a string with U+009B, the one-character CSI that xterm and VTE obey, and that JSON need not
  escape. An operator runs `tideline changes`, `watch` or `get`, without --json.
Expected: it is quoted, as `scan` does with the same document, and as these commands do with its key. Got: it is printed raw.

Control: the value has ESC, which JSON does escape.
Shown in 3 of 3 runs.

## The cause

internal/cli/query.go, printChanges, and read.go, describeChange and getCommand, do not pass the document through printable.
  Nor does revert.go, reversion.print, for the plan that an operator must read.

## The fix

All that a command prints passes through one writer, which escapes control characters as JSON does. Only a backup goes round it, and an export that is not to a terminal.

## The test

`TestNoCommandPrintsAStoredControlCharacter`, in `internal/cli`.
`lab/bugs/testdata/stored-value-commands-the-operators-terminal` stages it on real nodes.
