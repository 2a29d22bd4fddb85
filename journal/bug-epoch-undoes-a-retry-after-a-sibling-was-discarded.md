# An epoch can undo an acknowledged retry, and list its entry again, if it holds the discard of the creation that the entry built on

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** If a conditional creation lost, and you discard its entry and then retry that of a later write to it while an epoch is being made, the retried value can leave the document again; it returns to the quarantine, so nothing is lost.

## How it showed

In the scenario `patient` of `lab/promises`, a creation lost its claim, with an increment that had been made on it. The creation's entry was discarded, and the increment's was retried.
It was on no list for 200 s, until an epoch that had been proposed at about the time of those two was committed. Then it was listed as `lost-claim` again (P34, P53, P54).
In the shortened story there is only one retry, and the increment also leaves the document.

## The cause

It is not known. It takes an epoch that holds the discard, and a retry that was made without seeing that epoch. Without the discard, the same story ends well.

## The fix

None has been tried. Look first at what a fold keeps of a lost creation once it is discarded, and whether the retry's record needs that to stand.

## What it cost

Nothing.

## The test

`lab/bugs/testdata/epoch-undoes-a-retry-after-a-sibling-was-discarded/run`, which is expected to fail. It is a story of the merge alone.
