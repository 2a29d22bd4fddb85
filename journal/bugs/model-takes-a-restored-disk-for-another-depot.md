# The simulator's model misses a superseded value that its own depot has written over, if that depot's disk was restored

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** Nobody. It is a false alarm of the check.

## How it showed

In history 8534 a depot's set was beaten. The depot was restored from an old copy, listed the value as superseded, and later set that field again. At the end no list had the value.

## The cause

A depot's write takes its own superseded values of that field off its list, and `needsNoListing` in `lab/model` allows for that. But it told depots by name and disk, and the list goes by name alone.

## The fix

That one rule compares names. The write must still hold the value's change, and all other rules still tell disks apart.

## The test

The story "only its own depot writes a value off a list, on any disk" of `TestStories` in `lab/model`. It also requires that another depot's write excuses nothing.
