# Naming what a value replaces, in one byte

**Status:** in use since 2027-01-05.

**Summary:** each new value names the value that it replaces, so that replicas can tell an overwrite from a race. With the new merge those names made live traffic 60% larger than before.
A value now names the *last change that its depot holds* of the other writer, rather than the very change that wrote the old value. That means the same, and repeats from write to write, so a link hardly has to send it.

## The problem

On 30 VMs at the full rate, a node received 328 kB/s of live changes, against 202 kB/s at commit `d43f095`. Nearly all of the difference was in one column of the link's format, the one for *causal contexts*.
A causal context is a list of dots, and a dot is a writer and a change number. 87% of patches carried one.

A depot becomes a new writer at each start. So after a restart, its first write to a field names its own earlier value, and every later write must repeat that name, because it takes the place of the first.
The change number in the name is all but random, so it does not compress.

## The options

| | | |
|---|---|---|
| Remember each field's last context, on each link | The repeats would cost nothing | A node has eight links, each with up to a thousand documents for each of its writers. It would not help a first write. Not built |
| Name "everything in epoch N" | One flag | A receiver on a later epoch no longer knows what epoch N held. Not built |
| **Name the writer's entry in the version vector** | The same dot for every write that replaces one of that writer's values | Chosen |

A dot already stands for all of its writer's changes up to that number, and a writer has only one value in a field. So if a depot holds writer W up to change 9,000, and W's value in this field is change 7,312,
then naming 9,000 replaces exactly the same value. For a writer that has stopped, that number never changes. The link remembers how each writer was last named, and sends one byte that says what differs.

The exact dot is still used in two cases. In a document with undecided transactions a depot may hold a value without showing it, and must not name that one. And a value that came with the document's creation is named by a flag.

## Measured

`tideline-lab bench rejoin --seed 5`: six nodes on one shared machine, at a tenth of the data and rate, one run each. The second build also has the fixes of [entry 67](67-a-long-tail-of-wrong-answers.md).

| | Before | After |
|---|---|---|
| Received by a depot that stayed, during the return | 2.0 MB in 17.7 s | 1.6 MB in 16.1 s |
| Sent by it | 3.0 MB | 2.5 MB |

A three-hour backlog, packed (`go test ./internal/codec -bench Pack`), gained little: 80.0 to 79.4 kB on `freight`, and 1,220 to 1,191 kB on `scatter`. We had expected more, but most values there name the document's creation, which was already a flag.
[The sizing guide](../docs/scale.md#what-a-month-costs) has the resulting monthly traffic.
