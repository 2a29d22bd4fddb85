# An epoch brought back a counter that had been removed, after its depot's clock went back

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** Rare: a depot must set a counter in two merged creations, and then remove it, with its clock set back, while one of those seems to have lost.

## How it showed

A tale in which a fold changed `{}` to `{"n0":1}`.

## The cause

The set had left a Reset in each creation. The removal replaced one, but had the earlier timestamp, so the other went on being the latest set. Once the fold had dropped the replaced Reset, that set seemed not to have seen the increments beside it.

## The fix

A removal's Reset is stamped later than those that it replaces, as a value is (`editor.outrankResets`).

## What it cost

Nothing.

## The test

The tale `removal-after-a-clock-went-back-is-undone-by-a-fold`, in `lab/sim`.
