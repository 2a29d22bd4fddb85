# Faults that one history in a thousand finds

**Status:** in use since 2027-01-05, except for its last section. [Entry 106](106-a-repeat-after-the-keys-are-lost.md) refuses every possible repeat, and not just increments.

**Summary:** long series of simulated histories found seven faults outside the merge rules, each about once in a thousand histories or less. All seven are mended. One needed a decision:
after damage has taken some idempotency keys, a node refuses for a while the increments that might be repeats.

## What was found

| Symptom | Cause | Remedy |
|---|---|---|
| A read lacked a change that the node's clock claimed, or folds disagreed | An overlay table had been replaced by another depot's with the same number. It repeated changes of an earlier table, and merging the two dropped later ones | The list of tables holds the checksum of each index |
| Writes that had been declared lost came back with the next epoch | The node had folded them into a candidate before it lost them | No member answers about a hole, and the node does not fill it, while a candidate on its disk holds more |
| An alarm promised stranded writes for ever | Damage took the last revision of the report, after the node had forgotten the loss | The node closes any report of its own that its disk knows nothing of |
| A watcher missed a claim that had lost | A read error stopped the judging, and a later reader finished it without telling anybody | Such an error resets the watchers |
| Two nodes lacked a few changes for minutes | Each held the start of a run whose packer had gone, and offered it to the other | After a timeout they ask any neighbour that is ahead |
| A repaired node took a minute over a hundred changes | It had forgotten twenty offers of small runs, and asked for one at a time | A neighbour that is asked for a run offers the later ones again |
| With an epoch every 3 s, a depot behind a geostationary hub took over a minute to join | The timer waited only for neighbours, so another depot at the same hub outran its fetches | A timer of under 30 s waits for every member in touch. In 1,500 simulated joins the slowest took 39 s, and had taken 64 s |

The first of these showed in three different ways, and was at first taken for a fault in the judging of claims. What gave it away was that every such history had the same kind of damage.

## A repeat after the keys are lost

A client that gets no answer sends its write again with the same `Idempotency-Key`. The node keeps each key in two files. If damage takes both, it cannot tell a repeat from a new write.

| Option | For | Against |
|---|---|---|
| Take every write, and raise an alarm (as before) | The depot goes on working | An increment may count twice, which the first promise forbids |
| Refuse every write whose key is unknown, until the lost keys would have expired | Nothing is ever repeated | The Go client gives every write a key, so the depot takes almost no writes for ten minutes |
| **Refuse only such increments** | Nothing counts twice, and other writes go on | A repeated put or patch sets its values again, perhaps over a later write |
| Send each key along with its change | Peers could restore the keys of shared writes | 12 bytes more for each keyed write on every link, for a fault that needs two damaged files |

The node records the loss as a receipt under a reserved key. So the record needs no format of its own, outlasts restarts, and expires when the lost keys would have, after 10 to 15 minutes.

One gap is left. If the damage is at the very end of the log, it looks like a write that a crash cut short, and the node cannot notice it.
