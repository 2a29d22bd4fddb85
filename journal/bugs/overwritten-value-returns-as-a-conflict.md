# Once six depots have written one field in turn, with no race at all, an overwritten value comes back as a conflict, and no patch settles it

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use. Once six depots have patched one field strictly in turn, with no race or fault, a long-overwritten value comes back under conflicts at every depot, and a patch of the field does not settle it.

**Found by:** a model testing claims, counters and deadlines on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: M6 and S1, "Being overwritten is different, and is not listed" [docs/promises.md#the-five-promises]; `conflicts` has "the values that
lost to a concurrent write" [docs/api.md#reading]; M13, a patch of the field settles a conflict [docs/api.md#writes-that-lost]. K3 excuses only the superseded list.

What a user does: five depots take turns to set a crane's status, and an office sets it back to idle after each. Every write waits until
all depots show the one before. No link fails, and no node stops.

Expected: no conflict.
Got: after the fifth turn, every depot lists the first one's value under `conflicts` and in /v1/conflicts, though the office had overwritten it
and no read had listed it since. The office's patches do not settle it. An epoch then moves it to the superseded list.

With --control four depots take turns. Shown in 3 runs of 3.

## The cause

internal/crdt/write_field.go, editor.nameRivals. A value names at most maxRivalsNamed (4) others, and takes the slot of its writer's last,
so the oldest name is dropped, and the value that it had replaced is live again (merge_state.go, applyContexts).

## The fix

From format 10 on, a write that has no room for a name which its last one had gives that name to a Removal, unless another depot's value has it too (`editor.nameRivals`).

## What it cost

At most one Removal in such a write. Two depots that drop one name at the same moment can still leave a conflict, which takes a race.

## The test

`TestAnOverwrittenValueNeverReturns`, in `internal/crdt`. `lab/bugs/testdata/overwritten-value-returns-as-a-conflict` stages it on real nodes.
