# A stolen depot can still write through any depot that has not yet heard that it was shut out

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

The verdict in the fold was then tried, in the merge alone, since format 11 would have had room for it. In 1,500 drawn tales with no claims or deadlines, one depot was revoked half way through, and the fold left out its entries beyond the revoking depot's clock. 1,034 tales had such entries.

| The fold was given | Tales in which a document came out otherwise |
|---|--:|
| Each writer's net effect, as an overlay holds it, and not each change | 13 |
| That, and then without what its writers had deleted, as a run carries it | 16, against the row above |
| Either | 28 |

A writer's later entry takes the place of its earlier one, so what it wrote before the cut is gone by the time that anyone knows of the cut. Depots hold the same changes in all three forms, so they would fold different epochs, and lose honest values too. That was thrown away as well.
A fix would have to keep a writer's entries on both sides of any point that may become a cut, which is what a run exists to avoid. And it would stop only a thief who runs the program as it is, since a change is not signed, and its writer names itself.

On five real nodes, `tideline revert --node` for the stolen name restored a forged edit and deleted a forged document. It reported a forged delete as `unsure`. [The runbook](../../docs/runbooks/credentials.md#a-depot-was-stolen) now has that step.

## The test

`lab/bugs/testdata/cut-off-depot-passes-on-a-revoked-depots-writes` stages it on real nodes. `TestATokenIsVoidIfItsDepotWasShutOutFirst` in `lab/leafsim` covers the tokens.
