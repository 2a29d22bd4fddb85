# The last redraw, and a fresh sample

2027-01-10

**Status:** measured. CI's 9,600 histories ran at `cc6144a0`, after the relay's new tail and the earlier search for dropped values had redrawn them all. Only the failed seeds were played again.

**Summary:** 5 of the 9,600 failed. Of the same 2,000 fresh seeds, 2 failed at release 0.4.0 and 1 at `182c81de`, which is too few to tell the two apart. None lost a value, and none was traced to the changes that made the redraw.
Three older bugs are newly filed, and two checks gave false alarms. The kinds are model-labelled.

## CI's seeds

| Seeds | What showed | Outcome |
|---|---|---|
| 233 | [A keeper was named and left, again and again](bugs/keeper-is-named-and-leaves-again-and-again.md) | Open, with a patch |
| 4314, and 71 in a star | [Runs waited for a slow vote](bugs/runs-wait-for-a-slow-vote.md), and the swarm took 61 and 65 s | Open |
| 8555 | [A depot did not show its own claim](bugs/depot-does-not-show-its-own-claim-while-a-lost-batch-waits.md) | Open, and known before |
| 522 | A false alarm: a beaten value showed once the object that beat it had been removed | The model is mended |
| 9374 | A false alarm: a mended deadline was compared with that of a lost claim, stamped a millisecond later | The check is mended |

Seeds 4825, 7088 and 9217 no longer meet their bugs, which stay open.

We first suspected the new tail of the three that did not converge. In 233 a trace of each depot's own changes showed the loop, and in the others a trace of stages showed runs held back.
Each bug's reproduction fails on code from before the redraw. We fixed neither, since a fix would redraw histories that there was no time to play again.

The check calls 8555 a silent loss. Given all of that history's changes, the reference lists the values. We matched it to the known bug by its shortened story: a tale that we wrote from that by hand did not fail.

## The same 2,000 fresh seeds, before and after

    go test ./lab/sim -timeout 0 -run 'TestHistories$' -seed 7300000 -histories 2000 -failures 60

We played them twenty at a time. Each commit ran its own simulator, so a seed names different histories in the two, and the later has more features and checks.

| At | Seed | What showed | Kind |
|---|---|---|---|
| `507aa630` (0.4.0) | 7301325 | A deadline was brought forward 21 minutes too far, after a fast clock was mended and the power was cut at once | Wrong answer. It is not 9374's false alarm. It is not traced, so later builds may have it too |
| `507aa630` | 7301619 | Part of a batch was listed as deleted, after damage took a delete | Wrong answer, and by its symptoms [known](bugs/lost-delete-lists-part-of-a-batch.md) |
| `182c81de` | 7300770 | [A deleted increment came back in format 8](bugs/deleted-increment-comes-back-with-its-original-in-format-8.md) | Wrong answer, new to us. Its tale fails at 0.4.0 too |

That is 1 and 0.5 in 1,000. The 9,600, which were fresh too after the redraw, gave 0.5, and [the sample before](920-what-the-next-redraw-showed.md) 0.8.
