# 125. Undoing a mistake

**Status:** in use.

**Summary:** `tideline revert` asks the node who wrote each value that shows, takes the old values from a backup, and makes one conditional write for each document. It reports whatever those two cannot tell.

## The problem

The runbook opened a backup as a node, exported a prefix and imported it. An import replaces each document whole. In a trial it erased all 200 good edits made since the backup, listed none of them, and left the documents that the mistake had created.
The node that showed the backup also dialled every address on its roster, from whatever network it was on.

## Options

| | |
|---|---|
| Keep history, so that a write can be undone exactly | The design exists to throw history away: an hour is 108 million changes |
| Compare a second, fresh backup with the old one, offline | It needs no new API, but moves all 4 GB for a mistake under one prefix |
| A route that lists one depot's writes in a time | Few bytes, but it cannot show what is missing. Deleted documents and fields are found only by walking both sides |
| **A scan that says who wrote each field** | Chosen. Paging, tokens and the depot's superseded values come with the scan, and all of the judging is in one pure package, `cli/revert` |

## What cannot be told

- **Who deleted a document, or removed a field before the last epoch.** A fold keeps no tombstones.
- **How much a depot added to a counter.** A running total has only the time of its latest increment, and a sum has no depot. The exception is a document that the mistake created and nobody else touched.
- **Whether a value that the mistake beat was wanted.** Writing over the field would settle that value, so the field is left alone.

The writes are single and conditional. A batch would be quicker, but one document that had changed would stop the rest, and one rival claim would fell them all.
A patch is used where it can be, since it leaves the deadline alone. It cannot write `null`, so a field whose old value has one takes a put.

## The viewer

A node with `--no-vote`, `--join-without-majority` and no `--peer` is given no addresses from its roster. Those were the old runbook's flags, so copies of it are safe too. A rule by the certificate's authority was rejected, since a folder does not record one.
