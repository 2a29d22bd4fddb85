# Indexes and feeds leave out a zone's document that an older release has deleted, though reads show it

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a delete of a zone's key by an older release, and an epoch while the home is away.

**Found by:** a model reading the code of homes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

A new feed had no change for a crane that a scan showed.

## The cause

An audit walked the copies, and went by their stamps.

## The fix

It also walks the grants, and reads each of a zone's documents again. So an audit costs a scan of the zones under its prefix.

## The test

`TestAFeedHasAGrantWhoseCopyAnEpochHasDropped` in `internal/daemon/derived`.
