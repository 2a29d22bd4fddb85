# A depot with a damaged log answers 404 for a write in another's zone that it had acknowledged

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a damaged log and a restart during an outage. The 404 is marked stale, `damage_found` is raised, and the home still has the write.

**Found by:** a model recording clients on real nodes, with wrong clocks and damaged files. The kind and rank are model-labelled.

## How it showed

The depot showed its own plain write, and answered 404 for the booking, where it should show it or answer 503 `repairing`. `f4a07a2b` does the same. That breaks H2 and S1.

## The cause

It is not traced. A grant is the home's change, and the depot that forwarded it keeps second copies only of its own.

## What was tried

Nothing yet.

## The test

`lab/bugs/testdata/damaged-depot-denies-a-zone-write-that-it-had-acknowledged` stages it on real nodes, and is expected to fail.
