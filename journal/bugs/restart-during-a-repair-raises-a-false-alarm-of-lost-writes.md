# A node that is stopped during a checkpoint, after damage to its overlay, says that writes may be lost though none is

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes damage to the overlay, a log whose mirror an earlier crash tore, and a stop between two steps of the next checkpoint. No write is lost. The node also refuses new idempotency keys for ten minutes.

**Found by:** history 584 at `6270c029`. The kind and rank are model-labelled.

## How it showed

A depot started, and said that a file of its log was missing and that acknowledged writes might be lost. No fault had damaged its log, and it held all 45 changes of that writer.

## The cause

The overlay was damaged, so the log's main file had peers' changes that could not be applied yet. `Store.flush` keeps such a file by renaming it to `.unread` (`Files.KeepUnread`), and only then saves the superblock that no longer lists its segment.
The node was stopped between the two. The next start took the renamed file for missing. Its mirror ended in a record that a power cut had torn, so `mayLackLastWrites` held.

`9103a456` was suspected, since it changed what a start records of that log. The history is the same, line for line, without it.

## The fix

A start, and `verify`, read a listed file of the log under its `.unread` name if it has only that one. To rename it after the save would not do, since a start in between would sweep it away.

## The test

`TestAStopWhileALogIsBeingKeptDoesNotMakeItMissing`, in `internal/storage/store`, stops at every step of such a checkpoint.
