# 146. A smaller merge, and why it waits

**Status:** designed and modelled, and not built.

**Summary:** four rules could replace about 8,000 of the merge's 19,300 lines, and would remove 16 of the 51 bugs that were open at `450e2491`. But only 3 of the 15 worst are among those, the model has no sums, and a release would have to carry both merges. So the merge stays. A rule is taken early only where it deletes more than it adds, and no special case is added that a rule could replace.

## The problem

Some 450 fixes took `internal/crdt` from 7,600 lines to 19,300. Each of the 501 bugs so far was put under one feature, by its name (model-labelled):

| Feature | Bugs | Of those, lost data or a wrong answer | Lines in `crdt` |
|---|--:|--:|--:|
| Retries and discards | 60 | 47 | 3,072 |
| Clocks | 54 | 47 | 321 |
| Claims, batches and their cache | 50 | 21 | 6,680 |
| Expiry | 48 | 21 | 2,362 |
| The plain merge, counters and storage | 27 | 16 | 5,985 |

The first four come from three choices. Expiry destroyed, so it needed exact proofs and right clocks. A retry gives a value a second name. And a write names all of a writer's changes up to some number, so it must list an exception for every verdict that may change.
The cost shows too: judging a claim in `BenchmarkReplayAfterASplit` took about 5 µs and 192 bytes at `63debed`, and about 100 µs and 542 bytes at `450e2491`.

## The four rules

**1. A write names just what it replaces,** as a set of ranges, and never a quarantined value. That one type would stand for `unshown`, `spared`, `missed`, `doubtful` and the floors. A plain delete also ends the plain creations that have lost.

**2. A claim compares fingerprints.** An incarnation has one, and so has each claimed field: the sum of the hashes of the standing conditional writes that touched it. A claim records those that it saw, and stands if they are the same at its turn and its incarnations have not ended. It names no other claim, so records do not grow with a key's history.

**3. Time only hides.** Each incarnation has a deadline of its own, and of concurrent ones the latest stands. An expired one stays whole, and a write to its key is an ordinary creation. A claim ends it, but is judged by the reader's clock where that is the earlier, so a fast clock needs no rebuttal. A fold ends what expired long enough ago, and lists every value.

**4. A retry puts the same value in a second place,** under its first name. It replaces nothing and never falls. Whatever names the value takes it everywhere, so there are no twins, farewells or rings.

## What was shown

A model of the rules, with four depots and two keys, passed 188,000 random histories of 45 or 90 steps, and its checks caught each of 14 planted faults. A replay that only sorts and compares fingerprints took 0.4 µs and 40 bytes a claim. That is a floor: it decodes nothing, and has no deadlines.

Getting there took 22 counter-examples, of which at least six were made by the fix of another. Whoever builds the rules should port the checks first.

| What went wrong | What the rules say for it |
|---|---|
| A plain deadline leant on a provisional one, and felled an earlier claim | A plain write says for itself all that it saw |
| A delete or a deadline overtook the edit or discard before it, and tore a batch | It names replaced values too, and waits for discards |
| The first fix for that took a listed value: a silent loss | No write names a quarantined value |
| A delete of an expired document passed for a race with a batch that it had seen | What a delete saw is kept apart from what it takes |
| A take-over that waited for its time held up later plain writes | It falls for now, and only a fold leaves it undecided |
| A late renewal revived a hold beside a newer one, so two rivals stood | A claim ends every hidden incarnation but those that it read |
| A delete emptied an incarnation from its start, so a lost creation showed | It is absent only from the delete's turn |
| A claim rose inside an incarnation that had been deleted | Creations too must have been seen by a delete that ended them |
| Deleting a restored document ended its expired original, or a later retry (six cases) | A retry's incarnation is rooted in its entry's first value, and a delete spares those that it held as expired |
| A lone claim fell to a distant `ttl`, and a batch that set a deadline escaped the check | Only batches fall to deadlines, and all of them do |

These simpler rules failed:

| Idea | Why not |
|---|---|
| A claim that has fallen never stands again | A depot lists B as lost to A, while the majority has only B and commits it |
| A claim falls to any earlier rival, even a fallen one | If A's batch loses the crane, and B loses the slot to A, nobody has the slot |
| A write to an expired key is a plain delete | A depot that is cut off hears no renewals, and would delete every live hold that it wrote to |
| Expired documents stay in the snapshot for 30 days | At 300 a second, that is 34 GB a day |
| One depot, or the fold, makes all retries | A retry must show at once at a depot that is cut off |
| Only final entries may be retried | An orphan is never final |
| A retry has a fixed name, and replaces what it sees | Two depots retry two entries in opposite orders, and each value replaces the other |

## Why it waits

- **It mends little that matters most.** Of the 15 bugs that lost data or gave a wrong answer, it removes three. [Two of those](145-leads-in-the-merge.md) took under 100 lines in the present merge. The losses by expiry end with a list of lapsed values, which either merge needs.
- **The model has no sums,** nor nested objects, pruned runs, withdrawal or damage. Increments have no names in a sum, so rule 4 does not reach them, and their code would stay.
- **One release must hold both merges,** since depots upgrade one at a time and an epoch keeps the rules of its format. So the code would grow before it shrank. The conversion has been checked only on paper.
- **It changes answers.** A renewal would beat a provisional take-over, a merged document could expire in parts, the value that a retry writes over would be a conflict, and more claims on a busy total would lose.

## What would reopen it

The bugs that make a document's cost grow, such as [lost claims that pile up](bugs/lost-claims-and-claimed-members-slow-a-document.md), come from records that name other claims. Patches have not ended them, and rule 2 should. Add sums and pruning to the model first. Then build the four rules as one format, since the old ones depend on each other, and compare it with the model history by history.
