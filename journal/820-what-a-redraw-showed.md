# What a redraw of 9,600 histories showed

2027-01-10

**Status:** measured at `cb4e8a66`, after the new coder, judge and fold had redrawn every history. So the seeds were a fresh sample.

**Summary:** 13 failed, or 1.4 in 1,000. One lost a value, and is fixed. Six still fail, and none of those loses anything. The kinds are model-labelled.

| Seeds | What showed | Outcome |
|---|---|---|
| 1452 | Completing a put erased a value of the same depot's batch | Fixed. No release had it |
| 2651, 3771 | A completed put's counter was wrong | Fixed, likewise |
| 5052, 6956, 7978 | The new judge panicked when its scratch file could not be read | Fixed, likewise |
| 861 | A false alarm of the model | The model is mended |
| 4180, 7834 | [A lost newcomer stopped compaction](bugs/newcomer-lost-before-its-seat-stops-compaction.md) | Open, and known before |
| 7284 | [A claim was refused though its condition held](bugs/claim-is-refused-once-a-defended-creation-has-lost.md) | Open |
| 7454 | [A fold dropped an empty quarantine entry](bugs/compaction-drops-the-empty-entry-of-a-retry-that-fell-and-stood-again.md) | Open |
| 7576 | [An entry had the wrong reason](bugs/late-edit-of-a-released-claim-is-listed-as-deleted.md) | Open |
| 9146 | [A retried value outlasted the delete of its original](bugs/retried-value-outlasts-the-delete-of-its-original.md) | Open |

On two earlier draws, seed 28 of `TestHistoriesWithDeadlines` missed the 60 s, and on one so did seed 71 of `TestHistoriesInAStar`. Nothing was lost. **We did not find their causes,** and they pass now only because they were redrawn.
