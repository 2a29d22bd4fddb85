# Two faults in withdrawing a beaten value

**Status:** fixed in `1d1bfaf`. It narrows the rules of [entry 66](66-beaten-values-go-home.md).

**Summary:** a depot withdraws its own beaten values from the swarm. Two of its rules for when to do so gave wrong answers, and both showed only on `scatter`-like traffic with many depots.
A value is now withdrawn only once an epoch holds a rival that beats it, and never without being listed.

## A field with no value

A read during a return on 60 depots lacked a field that nobody had removed. It was there again a moment later.

A value used to be withdrawn as soon as four later ones had arrived, to keep a crowded field small. Say depot Y's value `w` replaced `v`, and Y then sees four rivals and withdraws `w`.
A node that gets Y's changes before any rival's has `v` replaced, `w` removed, and nothing else.

| Option | Verdict |
|---|---|
| Let the Removal name the rival, and count only once that has arrived | A second kind of waiting change, which pruning and folding would have to respect |
| **Withdraw only against an epoch** | Chosen. Changes pass only between nodes on one epoch, so whoever gets the Removal has the rival |

The cost is that a field which hundreds of depots write at once keeps their values as conflicts until the next epoch. On the busiest fields it did so anyway, since each depot wrote again sooner than it withdrew.
A timer, a set of keys, and a search for conflicts in every write have gone.

## A value that was listed nowhere

The first complete audit of `scatter` at full size traced 5,856 beaten values, and found 27 of them in no list. The four that it printed were all in the one field that has only sixteen possible values.

Equal values are no conflict, so a value that equalled the winner was withdrawn without being listed. But another depot may already have replaced that winner, without having seen our value. Ours has then lost to a different value, and is gone.

| Option | Verdict |
|---|---|
| Excuse it in the audit | The write was acknowledged, lost a race, and is not listed. That is what promise 1 forbids |
| List equal values too | Every depot that agreed with another would later show that as a conflict, for 30 days |
| **Leave an equal value in its document** | Chosen. A write that sees it replaces it, and one that does not makes it a conflict, which is then listed |

A write names at most four rivals, and the rest become conflicts. So in a field with more than four values, an equal one is listed and withdrawn at once: it would come to that anyway.

## Why the simulator missed both

Its histories never withdrew, and its tales have four depots, which is too few for four rivals. Each fault now has a story in `internal/crdt/story_test.go` that fails without the fix.
