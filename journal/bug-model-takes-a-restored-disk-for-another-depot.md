# The simulator's model misses a superseded value that its own depot has written over, if that depot's disk was restored

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** Nobody. It is a false alarm of the check.

## How it showed

In history 8534 a depot's set was beaten. The depot was restored from an old copy, listed the value as superseded, and later set that field again. At the end no list had the value.

## The cause

A depot's write takes its own superseded values of that field off its list, and `needsNoListing` in `lab/model` allows for that. But it tells depots by name and disk, and the list goes by name alone. With names compared, the history passes.

## What is left to try

Give the model the name and the disk apart, and have the change to the check reviewed.

## The test

History 8534 is expected to fail, and `lab/sim/testdata/open.txt` names it.
