# An epoch takes increments that lost a conflict off their depot's list of lost writes

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a field that one depot increments while another gives it a value that is no integer. The amount stays under the document's `conflicts`, but after an epoch it names no depot, and has no id to restore it by. If two depots incremented, one is credited with both.

**Found by:** a tester of the clients, on real nodes.

## How it showed

A depot's outcome listed its beaten increment as lost, with an id. After the next epoch that list was empty, and the conflict had `"node": ""`.

## The cause

A counter is one value, however many depots have added to it, so it is one conflict with one writer. A fold adds its totals into a sum that has none, whether or not the counter shows.

## What is left to try

No fix has been tried. A fold could keep a beaten counter's totals apart, as it does in a document that has been cleared, and a conflict could list them by writer. That would not help those that an earlier epoch had summed.

## The test

`lab/bugs/testdata/epoch-takes-beaten-increments-off-their-depots-list`, on real nodes, is expected to fail.
