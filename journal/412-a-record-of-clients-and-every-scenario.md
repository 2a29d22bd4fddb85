# 412. A record of clients, and every scenario again

**Status:** a record.

**Summary:** A model that had not written the fixes found 15 of [the 305 promises](promises-at-f4a07a2b.md) broken at 507aa630, by six new bugs. The verdicts are model-labelled. All 83 scenarios of the check from outside are back in CI.

## The record

Ten runs had 3 to 6 depots and up to 3 leaves of every kind, with 239,747 acknowledged writes and 110 epochs. Nodes were killed, paused, cut off and wiped. The slowest convergence took 14 s.
No clock was wrong, no file was damaged, and there was no Redis client. 161 promises were not covered. "Held" is only for the part that a rule tests, and says nothing of the known bugs.

**Held:** B1, B2, B3, B4, B5, B6, B7, B8, B9, B10, B14, B15, D1, D2, D3, D4, D6, D11, D12, D16, D20, E1, E2, E3, E4, E5, E6, E7, E8, E10, E11, E12, E18, E21, E23, E24, F2, F3, F5, F6, F11, S1, S2, S7, S8, S9, M1, M2, M3, M4, M5, M7, M8, M12, M13, M15, C3, C6, C7, C8, C9, C10, C11, C14, C15, N1, N4, T1, T2, T4, T7, Q3, Q4, Q5, Q6, Q7, Q8, Q9, Q10, Q11, Q12, Q13, K1, K3, K4, K5, K9, K13, H1, H2, H3, H4, H5, H7, H8, H9, H11, L1, L3, L4, L5, L10, L11, L13, PL2, PL4, PL5, PL6, PL9, W1, W2, W3, W4, W6, W7, W8, I1, I2, I4, I5, I6, SK1, X6, BK1, BK2, U3, V2, O2, Z13.

| Broken | By |
|---|---|
| D5 | `partial-leafs-claim-ignores-tideline-after-at-a-new-upstream` |
| E22 | `compaction-drops-the-expired-entry-of-a-write-that-took-a-deadline-away` |
| F1 | `leafs-page-says-stale-while-its-documents-say-fresh` |
| S3 | `partial-leafs-claim-ignores-tideline-after-at-a-new-upstream` |
| S4 | `partial-leaf-remembers-the-key-of-a-refused-claim` |
| M6 | `partial-leafs-claim-ignores-tideline-after-at-a-new-upstream` |
| C1 | `partial-leafs-claim-ignores-tideline-after-at-a-new-upstream` |
| C4 | `check-only-edit-at-a-partial-leaf-ousts-anothers-claim` |
| N2 | `partial-leafs-claim-ignores-tideline-after-at-a-new-upstream` |
| Q1 | `compaction-drops-the-expired-entry-of-a-write-that-took-a-deadline-away` |
| Q2 | `check-only-edit-at-a-partial-leaf-ousts-anothers-claim` |
| K7 | `upgrade-calls-a-sound-disk-damaged-and-refuses-lapsed-lists` |
| L7 | `leafs-page-says-stale-while-its-documents-say-fresh` |
| PL1 | `partial-leafs-claim-ignores-tideline-after-at-a-new-upstream` |
| O1 | `upgrade-calls-a-sound-disk-damaged-and-refuses-lapsed-lists` |

## The scenarios

We played all of them three times with CI's seeds, on a busy machine. `hundred` was stopped once for lack of time. Four failed:

| Scenario | Runs | Cause | What we did |
|---|--:|---|---|
| `comebacks` | 2 | A depot's superseded list answered 503 for 10 s after a homecoming | Fixed the product |
| `takeover` | 1 | The successor lists a late increment under its own name, as the documents now say. The check knew that only of removals | Such an entry must match a late grant in the record |
| `leaves` | 1 | The check took one depot of three, with two leaves, for a majority | Only depots count |
| `overload` | 1 | A node with 600 batches waiting, and doing 12 a second, refused quickly, as P84 promises. The check allowed that in a burst only after 15 s | The record must show the node far behind with that kind of request. That is looser than the old rule |

A scenario's interleaving is not fixed by its seed, so more rare failures are likely.

## Leads that nobody has followed

- At a leaf on f4a07a2b, a tiny backup took 25 s during an upgrade, with a depot away.
- From 450e2491, `status --wait` stalls for about 70 s if a depot drops out while a list is being copied to it.
- By reading, a later survivor is told to refound even after the new swarm has compacted.
- An orphaned put was once listed without the fields that it had left as they were.
- Two runs under load raised `list_incomplete` with no disk wiped. In one, two partial leaves each lacked two keys in their lists of conflicts.
- If a lost batch created a document, its retry seems to erase another depot's creating increment.
- An empty document that a retry made lapses into no list.

## Checks that a second reader still finds too weak

- P54 lets the retry of a lost set or removal keep the increments that it never saw, but does not require that. It should, where `mayHaveSeen` is false and the key has no end or other set.
- The simulator's `checkGrace` bounds a grace by the present, and not by the depot's start.
- `TestAValueLongerThanAFrame` reads only after the hand-over, so a copy can hide an owner that cannot serve a long value.
- `partial-leaf-takes-no-more-updates-after-a-claim-at-its-new-upstream` has not been seen to fail without its fix, since it does not stage on the build before that.
- `puts_test.go` no longer requires that depots show a partial leaf's put whole while its upstream is away.
- For the retry of a lost removal, the model accepts either answer if an object around it was removed.
- `TestAHoleIsNotFilledWhileACandidateHoldsIt` passes without `CheckCandidates`.
