# `carry-over` neither makes nor lists the renewal of a zone's hold, and lists a zone's holds with no deadline

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It took a fork of a zone's home.

**Found by:** a model following the runbooks on real nodes. The kind and rank are model-labelled.

## How it showed

A hold was renewed from one hour to ten on the forked side. It got no step, and so ended nine hours before its holder had been told.

## The cause

A grant keeps its deadline in a member of its own, and `carry-over` read only the copy under the client's key.

## The fix

`View.Trace` gives a copy the deadline of its grant. That costs one more read for each of a zone's documents, in `carry-over` alone.

## The test

`TestAZonesForkedDeadlinesAreListed`, in `internal/cli`.
`lab/bugs/testdata/carry-over-drops-the-renewal-of-a-zones-hold` stages it on real nodes.
