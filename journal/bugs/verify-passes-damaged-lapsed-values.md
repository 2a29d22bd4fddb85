# `tideline verify` calls a folder sound although the file with an epoch's lapsed values, or a home's permit, is destroyed

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a rare combination. verify exits 0 on a folder whose spool of an epoch's lapsed values, or whose home permit, has every byte wrong.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: BK4, verify reads "each part of the data folder", and "a file that is missing, cut short or in the wrong place counts as damage", but for
  five that are named (docs/cli.md#working-on-a-stopped-node; docs/formats/rules-tools.md#commands).
What a user does: a home is stopped just after an epoch that took an absent depot's expired documents, so their values are in lapsed/*.whole and in no list
  yet. That file, or the file `permit`, is overwritten with other bytes. The operator runs `tideline verify --data`, by docs/runbooks/lost-disk.md.
Expected: exit 7.
Got: every part is "ok", and exit 0.

## The cause

internal/daemon/node/offline.go, Verify, inspects neither the folder `lapsed` nor the file `permit`.
Shown in 6 runs of 9. The other three were not staged, since the spool had already gone. With --control the same is done to the file `vote`, and verify exits with 7.

## The fix

`verify` now also reads the spools, the permit, the spare copies, a partial leaf's told layers and both copies of a lane's share.
It still cannot tell that a spool or a permit is missing, since no file lists them. A told layer's log that is wrong throughout passes for one that a crash cut short, as it does to the leaf, which asks for those changes again.

## The test

`TestVerifyReadsEveryFileOfEveryKindOfNode` in `e2e` spoils each file of six folders in turn.
`lab/bugs/testdata/verify-passes-damaged-lapsed-values` stages it on real nodes.
