# Until the next epoch, the digest misses that an orphan is listed as `deleted` once damage has given its creation up

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** Damage must take every copy of a document's creation, while an epoch lists another depot's edit of it as `orphaned`. Only the digest is wrong, and only until the epoch that the swarm then asks for.

**Found by:** history 9217 of CI's 9,600. The kind and rank are model-labelled.

## The cause

`View.Digest` adds to the manifest's sum what the overlay changes. It looks at other keys only if a verdict or a deadline may have changed them.
The marks that fill a hole lie under keys of their own. They make the clock cover the lost creation, so the orphan's reason becomes `deleted` with no change to its key.

## What was tried

[A patch](../patches/digest-misses-an-orphan-whose-creation-is-given-up.patch) also reads the unsettled keys while the overlay has such marks. It passes the reproduction and that history. It adds a read to every digest, which may redraw others, so it waits for the next redraw.

## The test

`lab/bugs/testdata/digest-misses-an-orphan-whose-creation-is-given-up` is expected to fail.
