# A depot that has yet to hear of a revocation passes on what the revoked depot writes

**Status:** open

**Rank:** 2, security

**Exposed:** A stolen depot must reach one that is cut off, restored or joining. Its new tokens are void, but its documents, removals and revocations stand.

**Found by:** a model reading the documents against the promises, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Two depots of five were cut off, and the rest revoked one. What it wrote next came back with the other.

## The cause

A revocation closes links. Changes do not say under which certificate they were made, and any depot passes on all that it has.

## What could be done

Tokens are now judged by a cut that the revocation records ([journal 390](../390-a-leaf-and-a-revocation.md)). For documents that is a new verdict, and so a new format: each writer would name its certificate, and a fold would list what lies beyond the cut.
A depot that was renewed while it had a backlog must be able to own that again, or honest writes would be listed. That has not been built.
A way with no new format would be for the revoking depot to list, with an alarm, what it later gets from beyond the cut. That would show the forgeries, and not stop them.

Three more ways with no new format were weighed, and none was built:

| Idea | Against it |
|---|---|
| The returning depot drops those changes, as a leaf does | It may be the second copy of writes from before the theft, which their clients were promised. Only the thief's clock says which came first |
| The revoking depot fills the writer's later numbers, as [after damage](../53-a-hole-in-a-writer.md), so that the real changes are listed | A thief need only restart to get another writer. And a renewed depot's honest backlog would be listed |
| The revoking depot undoes what it gets from beyond the cut | It can have a creation listed, by a delete that has not seen it. But an edit has replaced its old value, which only an epoch or a backup may still have |

## What was tried

A prototype had each depot that knows of the revocation leave out the live changes of that depot's writer, unless it had a link to it under a good certificate (a filter in `syncStore.Apply`). It passed the reproduction, and failed a longer story on five real nodes, run once on each build:

- A write from before the revocation, acknowledged with two copies, got 404 at a depot that called itself current, and was in no list. The depot that had returned showed it. So they stayed through an epoch.
- Then the depot that had returned led an epoch, and the other showed that write and the forgery too.

So a filter at the door gives wrong answers and stops nothing. The verdict must be the fold's, which every voter works out alike. The prototype was thrown away.

## The test

`lab/bugs/testdata/cut-off-depot-passes-on-a-revoked-depots-writes` stages it on real nodes. `TestATokenIsVoidIfItsDepotWasShutOutFirst` in `lab/leafsim` covers the tokens.
