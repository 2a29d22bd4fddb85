# 280. A second reading of the changed checks, and of three limits

**Status:** read by somebody who wrote none of them.

**Summary:** most of the checks that changed after 8fe890bf are as strict as they were. One was too loose and has been tightened, and three are looser for a reason. Giving up "a deadline is never made earlier" had broken `EXPIREAT`, which is mended. Two of the three new limits are partly choices.

## The checks

| Change | As strict? |
|---|---|
| The simulator shows a dropped value in a depot's list only from its epoch on | Yes. If the program names too early an epoch, the value is listed though unbeaten, and if too late, it is beaten and unlisted. The model reports both. The real list's filter is tested only in `replica` |
| The model lets any disk of a depot write that depot's value off its list | Looser, and right: the promise says "a client of that depot". The later write must still have held the earlier |
| A given-up value need not be listed if an epoch has a retry's copy | Yes. It takes the same field, the same value, and a retry of the same incarnation |
| Spares count as copies | Stricter: a withdrawn value must end on every disk, where four were enough |
| A dropped value is let go only while the write that replaced it survives; spent claims on copied disks | Both stricter |
| **The model is told of a deadline that was brought forward** | **Looser.** It believes any amount that the program gives, so no history would catch a deadline that came too far forward. What lapses must still be listed. Only `leaps_test.go`, and now the scenario `astray`, check the amount |
| The three tests of deadlines that were never made earlier | They ask for the exact new deadline, from both sides |
| The waits in the tests of an overtaken empty disk, and of a homecoming | Yes: the assertions are the same. The second no longer covers a cut within a minute of founding, when one backlog may still be streamed. That costs only bytes |
| The test of woken claims deletes a key that it used to patch | Yes. It still hangs if clients wait |
| The model lets a patch that writes nothing lie between a spent claim and its release | Looser, and harmless: it takes no condition, deadline or value, so nothing can be lost with it |
| The cut of a homecoming need not hold what a damaged disk has lost | Yes. It is a new check, and sound disks still bind it |
| Survey rounds went from nearly all histories to half, after two had missed their minute | Those two were never played again, which they should have been. But half of every run still has such rounds, under the same limit |
| A leaf's age is also held to what a hub had at its restart; an upstream's disk is bounded by seven of its first epoch | Yes. The hub did hold that, and the bound is far below the sixteen epochs that are made |
| An honest timestamp within an epoch's doubt is not taken for a wrong clock's | Yes. The model then demands the true order |
| A released claim takes its own depot's postponement with it | Yes. That holds no value, and the claim and its release are still required |
| The tests of a fork restart their depot, to close its totals | The assertions are the same. They no longer meet a close that a ballot brings about |
| The reproductions of totals that stay use 4,000 counters, not 10,000; two tests of the console know of leaves | Yes. Above 4,096 the first would pass whatever a stop did |
| [Zones](229-zones-checked-from-outside.md): lazy doubts, a stricter search first, a deposed home's copy | Yes. Each admits only histories that the promise does. One gap: a doubt may take effect within a request that began before it, but another rule refuses a value that is read before it was sent |
| Zones: `homeback` shares a write after the snapshot | The case that it gave up cannot be told from a restart |
| **Zones: entries in a zone that was taken over** | **It was too loose,** since it allowed any depot's. It now allows only the deposed home's |

## The benchmark's played hours

[They now leave out values that real time would have replaced](240-why-the-difference-was-twice-the-rigs.md). That is exact for a lag of 2 s, and most changes are quicker, so it errs toward more races. A depot that is alone loses none.

One doubt was that two values which are kept might be played so far apart that they no longer race. Among 16 depots of the real size, none of 17 such pairs of `freight` lay over a tenth of the play apart, and 17 of 850 of `scatter` did.
So it is fair. But a figure from before the change and one from after are of different workloads: by that entry's table, a quarter of the difference went with this change alone.

## A deadline that is made earlier

450e2491 said that no deadline is ever made earlier than its write made it. It also called it a bug that a fast clock's `ttl` stays too long. For a `ttl` the two cannot both hold, and the length that the client asked for is the better promise. It is a change all the same: an `expires` that a client has read can now move back.

For `EXPIREAT` there was no such bug. At a depot that was an hour fast, a document went an hour before the time that its client had named. `TestADeadlineThatNamesATimeOfDayIsNeverMadeEarlier` failed, and [the rule now spares those](266-a-ttl-keeps-its-length.md).
One that was set in format 8 has no flag, so it can still be brought forward once the swarm is in format 9.

## The limits

| Limit | Does the argument hold? |
|---|---|
| [Clocks that leap together](bugs/clocks-that-leap-together-look-like-a-pause.md) | The two histories are alike, so some answer must be wrong in one. But the program is wrong in both: the writer acts on the first, and the others on the second. A program could be right in either one |
| [An error below a round trip](bugs/clock-error-below-a-round-trip-shortens-a-ttl.md) | Only up to half a round trip. The further second is a choice, as the entry says. So is ignoring a step of under 2 s, which the machine's own steady clock shows |
| [A removed value in format 8](bugs/removed-value-comes-back-in-format-8.md) | Yes, given that format 8 keeps its rules |
