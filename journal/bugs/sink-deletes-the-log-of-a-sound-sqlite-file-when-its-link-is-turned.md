# The sink deletes the log of a sound SQLite file, if the link in `--database` is turned to another

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** No release has it.

**Found by:** a model testing earlier fixes on real nodes. The kind and rank are model-labelled.

## How it showed

The owner's committed tables in the old file were gone for every new reader.

## The cause

[An earlier fix](sink-still-corrupts-a-replaced-sqlite-file-behind-a-symlink.md) took a link that leads elsewhere for a file that had been replaced.

## The fix

The log goes only if the file beside it is no longer the one that the sink had open.

## The test

`lab/bugs/testdata/sink-deletes-the-log-of-a-sound-sqlite-file-when-its-link-is-turned` stages it on real nodes.
