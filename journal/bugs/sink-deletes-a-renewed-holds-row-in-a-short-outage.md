# In an outage of a few seconds, the sink still deletes the row of a hold that is being renewed, and so the user's own columns

**Status:** open

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to compaction and the clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault.
Promise: SK2 (docs/changes.md#a-table-in-sql), "The sink never deletes the row of a document that exists, so your columns keep their values."

A hold of 5 s is renewed at another depot, 1.5 s before its end. The sink's depot has just lost its link, for 2 s.
Expected: the row keeps its note. Got: the row is deleted, and comes back without it.

With --control the link stays up.

## The cause

a2181265 holds back only the deletes on a page that is marked stale (internal/cli/sink/sql.go, apply). A node takes 4 to 12 s
to notice a silent link, and a deadline that falls in that time is told as a delete on a fresh page. The fix is incomplete.

## What is left to try

No fix has been tried. The feed could mark `may_return` on fresh pages too, until the lease and the allowed lag have passed since the deadline, and then name the key again. Every expired document's row would stay for some 45 s.

## The test

`lab/bugs/testdata/sink-deletes-a-renewed-holds-row-in-a-short-outage` stages it on real nodes.
