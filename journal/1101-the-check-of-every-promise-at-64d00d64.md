# The check of every promise at 64d00d64

2027-01-10

**Status:** a record of an earlier build. Some of its bugs have since been fixed; each one's entry says so.

**Summary:** no acknowledged write was lost. Of 305 promises 32 broke, mostly by known bugs, and 157 were not covered.

A model that had not written the fixes recorded clients, and judged the record against [the 305 promises in the documents](promises-at-f4a07a2b.md), which have other numbers. Its checker is not in this repository, and its verdicts are model-labelled.

Twenty runs had 168,122 acknowledged writes and 148 epochs, with depots, homes and every kind of leaf. Nodes were killed, paused, cut off and wiped, files were damaged, and clocks were set wrong.
Those runs lost no acknowledged write. The replicas agreed within 24 s, but for one run with wrong clocks, in which they had not after 100 s. In that run, one write's outcome also did not match its condition, which has not been traced.

The checker also ran the scripts of 26 open bugs, which account for most of the 32 promises that broke:

| Broken | By |
|---|---|
| B1, D2, M6, Q8 | [retry-by-filter-empties-a-value-set-over-an-object-after-a-clock-is-mended](bugs/retry-by-filter-empties-a-value-set-over-an-object-after-a-clock-is-mended.md), since fixed |
| B1, D2, M6, Q8 | [retry-by-filter-puts-an-increment-over-a-later-value-after-a-clock-is-mended](bugs/retry-by-filter-puts-an-increment-over-a-later-value-after-a-clock-is-mended.md), since fixed |
| B1, D2, K1 | [own-depots-patch-of-a-member-erases-its-beaten-value](bugs/own-depots-patch-of-a-member-erases-its-beaten-value.md), since fixed |
| B4 | [redis-reply-does-not-name-its-view](bugs/redis-reply-does-not-name-its-view.md) |
| B7, D9, S1, H2 | [damaged-depot-denies-a-zone-write-that-it-had-acknowledged](bugs/damaged-depot-denies-a-zone-write-that-it-had-acknowledged.md) |
| B7, S1, T1, T10, T15 | [live-holds-are-granted-again-as-a-depot-whose-clock-stood-still-returns](bugs/live-holds-are-granted-again-as-a-depot-whose-clock-stood-still-returns.md), since fixed |
| B8, E12, T1, T10 | [new-holds-last-minutes-too-long-after-two-clock-errors-are-put-right](bugs/new-holds-last-minutes-too-long-after-two-clock-errors-are-put-right.md) |
| B8, E12, T1, T14 | [two-slow-boots-make-right-depots-show-expired-holds](bugs/two-slow-boots-make-right-depots-show-expired-holds.md) |
| E16 | [expired-keys-travel-though-nothing-changed](bugs/expired-keys-travel-though-nothing-changed.md) |
| E22, Q1 | [compaction-drops-the-expired-entry-of-a-write-that-took-a-deadline-away](bugs/compaction-drops-the-expired-entry-of-a-write-that-took-a-deadline-away.md) |
| F5 | [merely-restarted-voter-and-lost-newcomers-stay-stale](bugs/merely-restarted-voter-and-lost-newcomers-stay-stale.md) |
| C4 | [batches-fall-with-an-earlier-delete-of-their-key](bugs/batches-fall-with-an-earlier-delete-of-their-key.md) |
| C10 | [claim-outlasts-a-batch-that-lost-stood-and-lost-again](bugs/claim-outlasts-a-batch-that-lost-stood-and-lost-again.md) |
| C10 | [claim-outlasts-the-first-of-two-provisional-removals](bugs/claim-outlasts-the-first-of-two-provisional-removals.md) |
| C13, T3 | [late-write-is-listed-once-its-epitaph-has-gone](bugs/late-write-is-listed-once-its-epitaph-has-gone.md) |
| T1, T10, T11, T15 | [cut-off-depot-goes-back-to-its-outvoted-clock-when-that-is-nudged](bugs/cut-off-depot-goes-back-to-its-outvoted-clock-when-that-is-nudged.md), since fixed |
| T1, T10, T15, H1, H9 | [home-whose-clock-stood-still-grants-its-live-holds-again-when-its-link-returns](bugs/home-whose-clock-stood-still-grants-its-live-holds-again-when-its-link-returns.md) |
| T1, T10, T15 | [hold-ends-early-when-a-third-depot-breaks-a-tie-with-a-slow-clock](bugs/hold-ends-early-when-a-third-depot-breaks-a-tie-with-a-slow-clock.md) |
| Q8 | [two-depots-retries-by-filter-bring-back-a-removed-value](bugs/two-depots-retries-by-filter-bring-back-a-removed-value.md) |
| K9 | [lapsed-counter-cannot-be-retried-until-an-epoch](bugs/lapsed-counter-cannot-be-retried-until-an-epoch.md) |
| BK4 | [verify-passes-a-missing-spool](bugs/verify-passes-a-missing-spool.md) |
| U5 | [closed-old-depots-list-is-called-lost-after-a-new-disk-in-the-upgrade](bugs/closed-old-depots-list-is-called-lost-after-a-new-disk-in-the-upgrade.md) |
| A2 | [cut-off-depot-passes-on-a-revoked-depots-writes](bugs/cut-off-depot-passes-on-a-revoked-depots-writes.md) |
| A2 | [revoked-home-gets-documents-in-through-a-leaf-that-it-has-granted-a-claim](bugs/revoked-home-gets-documents-in-through-a-leaf-that-it-has-granted-a-claim.md) |
| A9 | [deleted-document-stays-in-backups-after-a-retry](bugs/deleted-document-stays-in-backups-after-a-retry.md) |
| A9 | [removed-counters-and-claims-stay-for-ever](bugs/removed-counters-and-claims-stay-for-ever.md) |
| A9 | [removed-fields-names-stay-in-backups](bugs/removed-fields-names-stay-in-backups.md) |
| A9 | [value-overwritten-by-a-retry-stays-in-backups](bugs/value-overwritten-by-a-retry-stays-in-backups.md) |

**Held,** for the part that a rule tests, and apart from the known issues: B2-3, B5-6, B9-10, B14-15, D1, D3-8, D11-13, D16, D20, E1-3, E5, E8, E11, E21, E23-24, F1-3, F6, F11, S2-4, S7-9, M1-2, M5, M7-8, M12-13, C1, C3, C5-9, C11, C14-15, N1, N4, T2, T4, T7, T9, T13, Q2-7, Q9-13, K3-5, K7, K13, H3-5, H7-8, H11, H14, L1, L3-5, L7, PL4, PL6, W1, W3-4, W6-8, I1-2, I4, R1-9, BK3, V2, O1, Z13.

**The other 157 were not covered.** The runs had no homecomings, upgrades, links with delay, sinks, tokens or budgets. The scenarios have most of those.
