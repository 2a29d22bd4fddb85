# What the next redraw showed

2027-01-10

**Status:** measured after the early join, the openings and the saved verdicts had redrawn every history. Seeds up to 2,099 ran at `525868cd`, and the rest at `e1fcf931`.

**Summary:** 8 of 9,600 failed, or 0.8 in 1,000. None lost a value. Four are mended and one was a false alarm, so three still fail. The kinds are model-labelled.

| Seeds | What showed | Outcome |
|---|---|---|
| 1887, 8328 | [Runs waited for an epoch that had no quorum](bugs/runs-wait-for-an-epoch-that-has-no-quorum.md) | Fixed |
| 4025, 7466 | [A voter waited for the runs that it held back](bugs/voter-waits-for-the-runs-that-it-holds-back.md) | Fixed |
| 5822 | A false alarm: a beaten value showed once the object that beat it had been deleted | The model is mended |
| 4825 | [A claim was refused though its condition held](bugs/claim-is-refused-once-a-defended-creation-has-lost.md) | Open, and known before |
| 7088 | [An entry had the wrong reason](bugs/late-edit-of-a-released-claim-is-listed-as-deleted.md) | Open, and known before |
| 9217 | [A digest was behind](bugs/digest-misses-an-orphan-whose-creation-is-given-up.md) | Open, with a patch |

The first four are of a node with very many undecided claims, which no history had been. A replay that is resumed from a save does not know its keys, and so counts as having 400,000.
With the simulator's small budgets that happens after many restarts. We left it so: a real save is of a large replay, and the histories now reach that stage.

The two fixes act only after 30 s and 10 s in that stage, so as to leave other histories as they were. We played only the failed seeds again.

## On the draws in between

| History | What showed | Outcome |
|---|---|---|
| With deadlines | [An expired hold ousted an edit that raced nothing](bugs/expired-hold-ousts-an-edit-after-a-lost-batch.md) | Open, with a patch |
| With deadlines | [A plain write revived a lost batch](bugs/write-to-an-expired-key-revives-a-lost-batch.md) | Open |
| Usual | A false alarm: what completed a put was listed as `lost-claim`, with that put | The model is mended |

We suspected the saved verdicts, but `67331475` fails the tales of both bugs too.

Seeds 28, 8233 and 9045 seemed to hang on an overloaded machine, and passed. They take 51 s of processor time, over 140, and 65. In the first, the reference judges every claim again for each answer.
