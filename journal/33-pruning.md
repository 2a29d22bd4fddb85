# Pruning what a writer deleted

**Status:** in use, as `crdt.Prune`. The rules for what may be dropped were written again for the merge of [entry 65](65-the-merge.md), so the table below is history.

**Summary:** a depot that created and deleted many documents while cut off used to send them all on its return. Now its backlog leaves out the values that it went on to delete itself.
Little else can safely be left out, and most of this entry says why. On the workload `churn`, six minutes of backlog fell from 1,267 kB to 64.

**Background.** A *run* is a writer's backlog, with its last value for each field (*slot*). A *life* is one creation of a document, from its *Birth* to its *End*. A value's *marks* name what it replaces.
*Tallies* are a counter's totals by writer, and a *Take* subtracts from them. A size in *floors* is a multiple of the compressed net change.

2027-01-04

## The problem
A run holds each slot's last word, and a deleted document's fields are slots like any other. So all that a cut-off depot created and deleted [still travelled](28-packing-runs.md):
30 floors on `churn`. A loop of conditional puts is the same case, since each put starts a life.

The difficulty is that a run is not for one reader. Whoever gets it passes it on from any point, to peers that heard the first half, or that lack other writers altogether.
All of them must show, list and fold just what the single changes would give.

## What can go
A run may drop only what **its own writer** deleted, and only if that delete is sure to be in force on every replica. We thought of dropping more, and found a counterexample each time.

| Drop also | What breaks |
|---|---|
| what another writer deleted | an epoch may hold the values and not the delete, and a node that lacked them would fold a different snapshot |
| the whole life, key and all | a peer that heard the birth never hears the end |
| the Birth, keeping the End | whether a racing edit is quarantined as `deleted` or as `lost-claim` depends on the birth, so replicas would differ |
| tallies | a missing tally is taken to have gone into the counter's pooled sum |
| what any conditional put ended | one that waits for another writer's delete leaves the old life standing meanwhile. It is safe once the cut holds what it waits for |
| what a retry took | the retry may be a repeat, and void |
| a value's marks | a fold keeps marks whose targets are late. Such a value becomes a bare Removal |
| what a conditional patch replaced | the patch may lose, and the old value then shows |

`merge.Prune` is what is left. Tables are pruned as runs are, since no cut can fall inside one anyway. A removed field needed nothing: its removal takes the value's slot.

## Showing that nothing changes
`TestPruningLeavesNoTrace` plays each history twice, and compares every read, write, need and fold. We then broke `Prune` in ten ways. Five were caught by seed 9.
Four survived 2,400 histories, all about marks and repeated retries, and have stories of their own now, which catch them. The tenth, pruning the values of conditional writes too, we could not make matter; they stay all the same.
The simulator catches the planted bug, pruning for another writer, in 34 histories.

One thing outside `merge` did look at dropped values: a fold learnt its phrases from its input. It now samples what it keeps, and a test folds with and without pruning.

## Measured
One depot's run on `churn`, in `BenchmarkPack`: six minutes went from 1,267 kB to 64, which is 1.5 floors. Three hours take 724 kB, or 9 floors.
650 kB of that is the keys, births and ends of 135,000 dead documents, about 5 bytes each. We guessed that the ends' numbers were the waste, and coded each from the last end's. It saved nothing, and was not kept.

Then `bench rejoin --link leo --depots 6 --docs 1000 --seed 7 --writes stopped`, with every write played. Each is one run, on a shared and overloaded machine.

| Workload | Hours | Seconds | Floor | Net change, MB | A returning depot received | One that stayed |
|---|---|---|---|---|---|---|
| `churn`, before | 0.5 | 18.8 | 0.02 | 0.054 | 8.49 | 13.7 |
| `churn` | 0.5 | **1.5** | 0.02 | 0.053 | 0.30 | 0.24 |
| `churn` | 3 | 3.4 | 0.03 | 0.071 | 0.76 | 1.13 |
| `hotfield` | 3 | 1.2 | 0.03 | 0.070 | 0.14 | 0.06 |
| `scatter` | 3 | 1.5 | 0.06 | 0.124 | 0.47 | 0.19 |
| `large` | 0.5 | 7.9 | 2.1 | 6.5 | 11.8 | 2.9 |
| `large`, 5,000 documents each | 0.5 | 17.0 | 5.7 | 17.4 | 24.9 | 7.4 |

## A run that became a history
While tracing `hotfield`, we saw a node subscribe to a writer from 90,165 changes behind, and be sent them one by one. The run that should have closed that gap had arrived just after a swap, and had been dropped.
But the node had believed the notice that came after it, which said that the gap was closed. Now a request to subscribe across a long gap is refused, and the node asks for a run again.
In the relay's test that is one span in place of 8,192.

We took that for the whole of `hotfield`'s excess, and it was not: half an hour still cost 0.9 MB at each depot that stayed, against 0.06 for three hours. It seems that so short an outage is played before the
dead links time out, and the heal delivers what was queued on them.

## What it does not do
- **A dead document still costs its key,** and one that was incremented its tallies too.
- **A loop of conditional patches travels whole,** three rows a turn, until an epoch says which stood.
- **`large` is three to four floors at this size.** In a trace, two of five ranges were fetched twice: a piece that is queued behind a long one is asked of an idle source, and neither request is withdrawn.
  Then the runs spread only after the swap, 1.4 MB each, and a run is passed on only when it is whole.
