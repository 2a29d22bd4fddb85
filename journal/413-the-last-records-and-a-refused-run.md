# 413. The last two records of clients, and why CI failed now and then

**Status:** a record.

**Summary:** Two records with wrong clocks and damaged files broke 19 and then 8 of [the 305 promises](promises-at-f4a07a2b.md). Two causes of rare failures in CI were traced. The verdicts are model-labelled.

## The records

At a1062a8c, 16 runs with 264,941 acknowledged writes found five bugs, and 115 promises held. Four of the five took a wrong clock, which no earlier record had.
At a3ebea9b the same checker found three more, and 123 held: [the results](../lab/promises/results.md) have that. Neither record lost an acknowledged write.

Most other finds between those commits came from reading a fix and staging its neighbours. About ten were caused by a fix. One fix, 5f41a4a8, was undone, since it made claims ever slower in plain use.

## CI

| What failed | How often | Cause | What we did |
|---|---|---|---|
| Three reproductions did not stage | 14 of 148 runs of two of them, on a busy machine | They set a deadline in a node's first second, before its clock was checked. No epoch takes such a document for over a minute | A new swarm now pauses for 2.5 s. Then 88 of 88 passed. Scripts no longer meet that first second by chance |
| The scenario `upgrade` | 1 of 48 | [A deliberate refusal](bugs/write-after-a-retry-is-refused-during-the-upgrade-from-format-8.md), which breaks P16 | Filed it as a bug. The failure in CI itself left no record, so it may have had another cause |
| The scenario `oldreturns` | Once, with four times more work than cores | A node of 450e2491 took 2.4 s over two writes | Nothing |

## The scripts that began this work

Of the 121 scripts as they were first written, 118 passed at 781b0245.

- [deleted-document-stays-in-backups-after-a-retry](bugs/deleted-document-stays-in-backups-after-a-retry.md) is still open.
- That of [a counter with a point](bugs/retry-of-a-counter-with-a-point-drops-its-base.md) meets [another open bug](bugs/lapsed-counter-cannot-be-retried-until-an-epoch.md).
- That of [a revoked token](bugs/revoked-token-is-granted-a-write-that-waited-for-its-home.md) no longer stages, since a move is now quick. Its replacement passes.

## Leads that nobody has followed

- A leaf follows its upstream's clock back about 8 s late, and meanwhile reads a live hold as absent. It showed 3 times of 3 by hand, and has no script.
- A returning leaf may drop its grace if a hold takes over 60 s to arrive.
- A damaged `permit` closes a zone, which H12 does not list.
- A write at a damaged partial leaf may be judged without its own earlier write.
- One damaged key makes a whole retry or discard by filter answer 503, though other entries are settled.
- With an epoch, a late removal of an object and an increment within it are listed as a bare increment, if the successor made the object a number. Its retry gets 409.
- Nobody has seen a second `carry-over` add the increments that the first held back, on real nodes.
- By reading, an abandoned move can delete receipts that a second move has adopted.
- By reading, a rival claim that wins gets the sink's columns of the loser.
- By reading, this release's partial leaf will raise `cannot_store` for a format that it does not know, as that of f4a07a2b does.
- The Go client's `Tideline-First-Sent` probably leaves out the dial if a caller's transport clones the request.
- At 256 kbit/s, with a holder restarting, a new disk took 32 to 35 s to become current, against 27 s before e9959624.
- A retry at a depot of 450e2491, just after a race, twice left the value listed.
- A renamed depot once showed a conflict under each of its names.
