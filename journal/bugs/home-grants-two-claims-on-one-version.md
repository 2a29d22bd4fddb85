# In a zone, a version returns when a claimed field is released, so the home grants two claims on it

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes only plain use.

**Found by:** a model testing homes on real nodes. The kind and rank are model-labelled.

## How it showed

A client claimed a field with `If-Match`, and released it. Another then claimed it on the first version, and got 200.

## The cause

[The fix for other keys](two-claims-are-granted-on-one-version.md) has a removal leave an edition if a claim is involved. A home makes plain writes.

## The fix

From format 10 on, every grant that removes a field leaves an edition. That is one more entry in such a grant. In earlier formats the version still returns, as it does for other keys.

## The test

`TestNoVersionReturnsInAZone` in `lab/zonesim`.
`lab/bugs/testdata/home-grants-two-claims-on-one-version` stages it on real nodes.
