# A running sink corrupts a SQLite file that is moved into place, if `--database` is a symbolic link

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It takes a link, and a restore under a running sink. No release has it.

**Found by:** a model testing earlier fixes on real nodes. The kind and rank are model-labelled.

## How it showed

A sound copy failed its integrity check.

## The cause

[The earlier fix](sink-corrupts-a-sqlite-file-that-is-moved-into-place.md) looked for the old log beside the link, and SQLite keeps it beside the target.

## The fix

The sink asks SQLite which file it has open.

## The test

`lab/bugs/testdata/sink-still-corrupts-a-replaced-sqlite-file-behind-a-symlink` stages it on real nodes.
