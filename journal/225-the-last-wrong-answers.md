# 225. Three wrong answers, and two ways to lose a superseded value

**Status:** in use.

**Summary:** In format 9 a write names every copy that it holds of a value which it replaces, and a fold keeps what a cleared creation goes by. A segment that no other disk has is pinned, and a backup asks an old depot for a list that was never copied.

## The merge

| Bug | Cause | Change |
|---|---|---|
| [A removed value comes back](bugs/removed-value-comes-back-with-its-retry.md), and [a first retry outlives a put](bugs/first-retry-outlives-a-put-over-the-second.md) | A write named only the copies that counted at the time | It names the others too |
| [A fold changes a deadline](bugs/fold-changes-a-cleared-creations-deadline.md) | A fold that ended nothing still dropped the evidence | It records that first |

The second bug had been put down to the model, perhaps. It was the first one again.

The first fix was wrong twice. It left out increments, which a variant of the tale showed. It then took only those that a retry had put in the document that shows, and 22 of 25,000 mutated tales had a retry that created its own.
After that, 20,000 mutations of those tales passed.

A delete still does not name such copies. They are then [listed](bugs/delete-of-a-claim-lists-its-retry-with-values-that-it-saw.md), and to take their values alone could leave a retry's document standing empty.

## A segment whose name is lost

A sift lets its values go as soon as they are in a segment. The segment's name is one change of the same depot, so damage can take it. The list was then short with no alarm of its own, and the sound files were due to be swept.

| Option | Why, or why not |
|---|---|
| Name again every own segment that is unnamed | An old disk would bring back all that has been merged or has expired since |
| Remember it in memory, as for drafts | Damage is found at a restart, which forgets that |
| **An empty file beside the segment, until the list owes it** | Chosen. It costs two syncs of the folder for each such segment |

An old disk may have a pin whose segment has since been copied and merged. It is named again. Its values are then listed once, and those that were settled stay so for as long as their tombstones last.

`TestAnUnsharedSegmentOutlivesItsName` lists none of 20 values without the pin. It deletes the name, and does not stage the damage itself.

## A list that was never copied

A backup asked an old depot for each edition of its list that the swarm knew of, and a list gets one only with its first copy. It now asks such a depot for its own list (`TestABackupHasAnOldDepotsListThatWasNeverCopied`).
If that depot does not answer, the backup does not say so, since nothing shows that it has a list.
