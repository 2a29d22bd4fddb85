# A review of the replaced tests

**Status:** done on 2027-01-05, for the changes from `d43f095` on.

**Summary:** replacing the merge and the transfer of bulk data removed or renamed 79 tests, and changed many more. We compared each with what took its place. Most are as strict, or went with the part that they tested.
Three checks and two bounds had become weaker, and were tightened. The first full runs afterwards found six bugs in the product, which were fixed without touching the tests that found them. They also showed two rules of the outside check to be wrong.

## The problem

A fault test that fails must be answered by fixing the system. But a redesign has to change tests, and a bound can slip in such a change without anyone deciding that it should.
So we listed the test functions at both commits, compared every function that exists in both, and read every rule by which the simulator and the check from outside excuse a node.

## Tests that were removed

| Tests | What took their place | Verdict |
|---|---|---|
| The causal gate's 12, and 4 in the simulator | `waiting_test.go` tells the same stories. It requires that the edit is hidden, and that nothing else is held back | As strict, under the new rule |
| The old merge's model, and its tests of pruning, marks and discards | `lab/model`, which shares no code with the merge and judges every simulated answer; stories in `crdt` | Stricter on claims. See the excuses below |
| The ledger, the anchor, and damage to the log | `TestAnyHarmToOneFileIsNoticedAndCostsNoWrite` harms every file in six ways, and swaps it with every other | Stricter: a write that could be lost with an alarm must now survive |
| Deferred flushes (6, in `55c4dc4`) | Nothing, as the feature is gone. Damage while a flush is held up is still a fault in the simulator | Accepted |
| Parking of live changes behind a run (2) | Nothing is parked now; the changes come from the tail | Accepted |
| The old benchmark's checks | `TestAFalseAcknowledgementIsCaught`, and the rig's other tests | As strict |
| Bounds on rejoin's messages | `FuzzMessages` in `transfer`, and a test that any flipped bit is noticed | Accepted, though no test names each bound |

## Tests that were changed

| Test | Change | Verdict |
|---|---|---|
| The empty-disk tests | They no longer assert a wait of 10 s. They require that the node never denies a committed write, beside one laggard and beside two | Stricter, as the rule is. One lost the case of an epoch that comes before the node serves, which `TestAnEmptyDiskServesThoughEpochsKeepOvertakingIt` has |
| `TestRolloutKeepsTreesAndTail` | It plays 60 seeds, and not one. The worst delivery under random loss may take 2 s, where it was 1 s. But 99.9% must take under 1 s, and so must all when one loss is placed in the rollout | Accepted: the old bound failed on 16 of 60 seeds with no rollout at all |
| The mesh's bound of 16 neighbours | It was checked at every event, and now only once a swarm has settled | Accepted: a hub must now take in a depot that has nowhere else to go |
| The bound on a hub's load | It is rounded once, where it was rounded twice | Accepted: it differs by at most one link |
| `TestABusyStoreHoldsUpRunsButNotLiveChanges` | The bound on bytes went from a half to two thirds | **Restored.** It passes |
| `TestARunIsPassedOnAsItComes` | 6 s became 8 s. The run takes 6.7 s over five hops, where it took 5.7 s | **Now 7 s.** The new scheduler is slower here. Passing on whole runs would take over 15 s |
| `TestACrowdServesItself` | A lone holder may serve 9 copies, and not 8. It serves 8.2 | Left, as a small loss of efficiency and no fault |
| `TestLiveChangesPassARunThatIsBeingUnpacked` | The node is no longer cut off before it finishes | Accepted: it went with the parking |

## Excuses

A check may excuse a node only for a fault that was injected, and never on the node's own word.

| Check | Excuse | Verdict |
|---|---|---|
| Simulator | A write may be lost if the simulator saw every copy of it damaged | Sound, and stricter than the old excuse, which was the word LOST in a log |
| Simulator | A node that said "maybe more" could give any count of lost writes | **Tightened.** The end of a log file must have been damaged |
| Simulator | The model goes by the time of day that the node says it uses | **Tightened.** That must be the true time, until some clock has been set wrong |
| From outside, `read-your-writes` | Any id under `quarantined` excused a missing own write | **Tightened.** It must be the id of that very value |
| From outside, `batches-atomic` | It compares writes only if one process took both, and a restarted node's writes may overtake its earlier ones | Accepted. The promises give no order between writers, and each batch is still held to be whole |
| From outside, claims | A conditional delete may have lost, if its node has a lost claim on that key | Accepted, since such a delete is now a claim. It is coarse, so the family `taken` checks these deletes exactly |
| From outside, `retried-once` | None was added | It found the second bug below |
| From outside, damage | A write may be lost only if two files that hold copies of it were harmed | Stricter |

Later changes were reviewed in the same way. One excuse in `lab/model` let a lost claim's entry vanish once its depot wrote the field again, and it was narrowed to claims that no epoch holds.
The simulator now plays the operator when empty disks leave no majority, which the promises require.

**Two rules of the outside check were loosened,** because they failed nodes that kept the promises.

- It assumed that one process's writes to a document show in order, as they did behind the causal gate. Now an edit can wait for a missing creation while a later one shows. This failed two rounds in six.
  Such a read is excused only under load, on another disk, if it is not final, and if the record shows a cause. Each of its fields must still have been written. Sixteen rounds then passed.
  The documents had said that no node shows a value that its writer never had. For a counter that is no longer so, and they now say that.
- An epoch that was under way may pool a deleted key's increments after the audit. Such a key is now held to its exact sums, as the tally keys already were.

Both failed the seed with the long path in [entry 51](51-joining-in-a-storm.md). Neither of that entry's two seeds shows a fault in joining.
The other seed once failed `no-silent-gap`: a value was withdrawn after the check had drained its watches, but before its last reads. The draining now comes last, and the rule is unchanged.

Two planted bugs no longer applied to the code, and were rewritten. The script that plants them now also checks that the history passes without the bug, since two had seemed to be caught by failures that were there anyway.

## A second review

Ten more changes to the checks were reviewed afterwards. For each we asked what wrong answer it would now let through, and wrote that answer into a story for the checker.
Where the table says *planted*, such a story passed before the check was tightened, and fails now. The stories are in `lab/model/model_test.go` and `lab/check/history/check_test.go`.

| Check | What it let through | Verdict |
|---|---|---|
| Model: a delete may miss a document that a void retry made | It held for any retry of an entry that was not final, even if the delete had been shown the retried values. An edit could then outlive that delete | **Tightened; planted.** The delete must have been shown none of them |
| Model: a plain delete takes a claim that wrote no value (`letGo`) | An empty conditional creation could vanish with no entry, though the rules list even a put that changed nothing | **Tightened; planted.** It no longer covers a creation |
| Model: equal values of two writes (`replacedAlready`) | A value that was surely in quarantine could count as replaced | **Tightened.** We found no story that the other rules did not already refuse or allow |
| Model: a withdrawal keeps a document from being final | Any later change of any depot, to any key, excused a document that had ever had a beaten value | **Tightened; planted.** There must be a later change that no client asked for, which may be from the beaten value's own depot |
| Simulator: a write behind a hole has no copy in the overlay | The excuse lasted after the hole was filled and the write was applied | **Tightened,** by reading alone. It ends once the write has been seen in the overlay |
| Simulator: the operator lets empty disks in | It let all of them in, so none had to join by itself. And if no operator was needed after all, the 60 s began again | **Tightened,** by reading alone. It lets in only enough for a majority, and the 60 s begin again only then |
| Simulator: a start's own fsync adds no record (`assessLog`) | Nothing new: later starts now judge a wound as the first one did | Accepted |
| From outside: a later write shows while an earlier one waits | A counter could be any number up to its total. It could lack increments that the node had shown, or that its epoch held | **Tightened; three planted.** It must be an exact sum of increments, with all of those among them |
| From outside: a late epoch pools a deleted key's increments | Only the grand total was checked, so a quarantined increment could show although nobody had retried it | **Tightened; planted.** What shows may gain only what was retried |
| `check orphans` | It never looked at the documents while their edits waited, and no test ran it | **Tightened.** It does, and `go test ./lab/check` runs it |

The comparison with other systems counts two replicas as diverged only if their documents differ, and no longer if their conflicts do. That is accepted, since the promises do not put a superseded value on every node.
A value that neither replica lists is still counted as gone.

**The model was wrong about tale 8033795** ([entry 67](67-a-long-tail-of-wrong-answers.md)). A depot increments a document that its own void retry had created, while another depot claims the same key as absent.
The rules say that of a claim and a creation one stands, and the other is quarantined, so the increment did race something. The model had taken an earlier delete to have ended that creation, though the delete could not see it.
It now applies the first row's test there too. That allows no new outcome by itself: it only tells the other rules which creation the increment went into. The tale is kept as `delete-misses-a-void-retry.txt`.

The tightened model passed 58,000 random tales. Of 4,000 histories, one failed, on the count in an alarm, which none of these changes touches.

## A third review

The fixes to batches, expiry and damage (entries 97, 100 and 106) changed the checks again.

| Check | What it let through | Verdict |
|---|---|---|
| Model: a value may expire unlisted if a write that set a deadline had seen it | That write could be a claim that had lost | **Tightened; planted** |
| Model: a retry's time to live is read from the system where the model cannot derive it | A retry could invent a deadline, and its values then vanished with no entry | **Tightened; planted.** Some write must have asked for that time to live. This found such a bug, at a depot whose clock is before 1970 |
| Model: a retry may be void if a delete had seen equal values, or a later write found the document expired | A delete that had lost would do, and so would a creation before the deadline | **Tightened,** by reading alone |
| Model: settling an entry in a creation that lost deletes that document | Discarding any lost claim on a living document excused its other edits being listed as `deleted` | **Tightened; planted.** The creation must have had a cause to lose |
| Model: an epoch forgets the document of a void retry | It excused an edit whose own epoch already had that document | **Tightened; planted.** There must be a later epoch |
| Model: several small allowances for expired documents and for creations that merge | Each needs a deadline or a rival creation in the history. We found no story that they wrongly allow | Accepted |
| Model: a delete need not end the document of a retry that seemed void | A document could outlive a delete that had been shown the retried values | **Tightened; planted** |
| Simulator: a sift also withdraws the values that their own writer had replaced | If damage destroys the later write, the earlier value does not come back. It had been written over by its own writer, as the rules allow | Accepted |
| Model: a write to a void retry's document may make it permanent | A document that a retry made with a deadline could lose it, if the entry was not final and a plain edit followed. No value is at stake | Accepted, though it is wider than it need be |
| Model: a value hidden by a delete that then lost may beat a later write. Simulator: two machines under one name share one list | Each needs that very event in the history | Accepted |
| Model: an empty put may be replaced by a later one; a lost part means that the whole batch fell | Nothing: both are stricter than before | Accepted |
| Simulator: `keys_lost` is allowed once either file of the log is damaged | One damaged file should cost nothing, so we required two. That failed 2 of 2,500 histories, in which the mirror vanished and a power cut then tore the log | Accepted as it was. The node cannot tell that tear from damage |
| Simulator: the count of lost writes, and which writes may land twice | Nothing: both are stricter | Accepted |
| `TestAHoleCostsOnlyTheWritesThatLayInIt` requires a write with a new key to be refused | Nothing. Taking it was what let a repeat land twice, and the same write without a key must still be taken | Accepted |
| The mesh's test of a lease's length | Nothing: it read a constant, and now cuts a simulated swarm in two | Accepted |
| The benchmark reads one page of beacons at each poll | Among 600 depots the lag has a twelfth of its samples. Convergence still needs every depot's marks | Accepted |

## What the first full runs found

| Failure | Cause, and fix |
|---|---|
| A compaction had no quorum just after vouching | The roster still named the depot's last writer, so the vouching was for that one. A depot now vouches for its own present writer. One test had hidden this by trying again |
| An acknowledged discard had no effect | It rested on a retry of a different entry, which fell as a repeat. It now rests on one only if they share increments |
| A sound depot answered 503 after it had retried an orphan | The retry's own record was taken for a write that waits |
| A depot on a long path never caught up with a fast timer | Two nodes dialled each other, each took the other's dial for the newer one, and both links were dropped. The window for that now follows the time that the dial took |
| A compaction gave up on voters that were still fetching | It waited 30 s, and a rejoin may take 60 s. It now waits 60 s |
| Nine returning depots cost a bystander 2,750 kB, where one cost 40 kB | They traded backlogs before withdrawing their beaten values. See below |

**Holding backlogs back is a trade.** A returning depot now reads no backlog for a fellow until it has swapped. The bystander above then receives 107 kB (one run). But where few values are beaten, the uplinks stand idle
during the fetch. In a simulation of 90 depots on the freight workload, the swarm converged in 15.2 and 15.5 s, against 14.6 and 15.0 s before (two seeds).

One test was at fault itself. It required every query to use an index, though a query waits only 50 ms for word of recent changes, and then scans. The tests now lengthen that wait, and require the same.

## Time

Under the race detector, the merge, the protocols and the simulator took about half of the 84 processor minutes of a full run, though each of their tests has one goroutine. They now run without it.

The tests that use a simulated clock now also run in the background, beside the others. On two cores, two of the benchmark's tests first failed, because its own clients could not keep their rate under the race detector.
Below eight cores that package now runs without the detector, with the same load and limits. The failure also showed a real race in the benchmark, between a late dial and the end of a link.

## What is left

A merge can take a document past its limits, and memory then grows with the document. Six depots that were cut off each wrote a 40 kB patch with 30 MB of field paths.
The document stayed readable, refused to grow, and could be replaced, but the nodes peaked at 1.1 to 1.7 GiB (one run).
