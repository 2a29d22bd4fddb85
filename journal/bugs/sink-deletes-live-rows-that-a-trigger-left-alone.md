# The sink deletes the rows of documents that exist, with the user's own columns, and never puts them back

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault. With the usual trigger that skips an UPDATE which changes no doc, any re-read (a 410, another node, one row deleted by hand) makes the sink delete the row of every unchanged document, with the user's own columns, in SQLite and PostgreSQL; it exits 0, says complete and never puts them back.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: SK2, "The sink never deletes the row of a document that exists, so your columns keep their values", and SK1
[docs/changes.md#a-table-in-sql]. Triggers are provided for [docs/formats/rules-tools.md#constraints-and-triggers].

What a user does: adds a column `note` to the sink's table, and the usual trigger that skips an UPDATE which leaves `doc`
as it is (RETURN NULL in PostgreSQL, RAISE(IGNORE) in SQLite). The trigger refuses no change of any document, and the table
stays equal to the prefix. Later the sink reads everything again: here it is pointed at another node, and gets 410.
A replaced disk, or one row deleted by hand, does the same.

Expected: all 20 rows stay, with their notes.
Got: in both databases the table is emptied but for the one document that changed meanwhile. The sink exits 0, logs no
error, marks the table `complete`, and later runs do not restore the rows.

With --control there is no trigger. Shown in 3 runs of 3, in both databases.

## The cause

internal/cli/sink/sql.go. writeRows marks a row as met only by an UPDATE of its column `pass`, and does not look at
how many rows that changed. sweep then deletes every row with an older `pass`, and `counted` (count.go) lowers `held` to match.

## The fix

After each page of a pass, the sink looks for that page's rows which still have an older `pass`, and notes their keys in `tideline_waiting` until the sweep.
It costs one more statement for each page while everything is being read. A second update, of `pass` alone, would get past only a trigger that names `doc`.

## The test

`TestSinkKeepsARowWhoseUpdateATriggerSkips`, in `e2e`, for both databases.
`lab/bugs/testdata/sink-deletes-live-rows-that-a-trigger-left-alone` stages it on real nodes.
