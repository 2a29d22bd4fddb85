# `tideline export --from BACKUP | head` leaves the whole backup unpacked in the temporary folder, each time

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes only plain use.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: X6. The command's help says that the backup "is unpacked in the temporary folder"; no document says in words that it is removed.
At full size each look at a backup leaves 4 GB, with values that A9 would later have erased from that depot.

Expected: an empty temporary folder afterwards.
Got: a folder tideline-backup-*, for good.

With --control the reader takes everything.

## The cause

SIGPIPE on standard output ends the process (cmd/tideline/main.go), so the deferred backup.Close in internal/cli/transfer.go never runs.

## The fix

A command that has unpacked a backup ignores SIGPIPE. It then fails at its next write, with exit code 1, and removes the files.

## The test

The reproduction is the only test.
`lab/bugs/testdata/export-from-a-backup-leaves-it-unpacked` stages it on real nodes.
