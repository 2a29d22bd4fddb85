# `verify` calls a folder sound although its directory aside/, with the only copies of 50 lapsed values, is missing

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault (a directory is lost, as to fsck or to a copy that was cut short).
Promise: BK4, `verify` exits with 7 for any file that is missing, but for SPARE, time, time.2, traffic and origin (docs/formats/rules-tools.md).
What a user does: runs `verify` on such a folder of a depot that is the whole swarm.
Expected: exit 7.
Got: "superseded ok", "is sound", exit 0. A node that starts on it does not have the values.

With --control only one of each segment's two files is missing.

## The cause

segment.Inspect (called by internal/daemon/node/offline.go, Verify) checks only the files that it finds, and never reads the catalog that names them.

## The fix

It reads the catalog, and wants every segment that the node has itself made a part of its own lists. A missing copy of another depot's list passes, since the node may have yet to fetch it.

## The test

`TestVerifyReadsEveryFileOfEveryKindOfNode` in `e2e`.
`lab/bugs/testdata/verify-passes-a-folder-that-has-lost-its-lists` stages it on real nodes.
