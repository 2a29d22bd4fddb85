# 411. Two records of clients, at 66b71402

**Status:** a record.

**Summary:** Two models that had not written the fixes checked real nodes with checkers of their own. One found 11 of [the 305 promises](promises-at-f4a07a2b.md) broken, by six new bugs. The other found zones linearizable. The verdicts are model-labelled.

## Every promise

Five runs under load had 3 to 5 depots and up to 2 leaves, with 68,403 acknowledged writes and 52 epochs. Nodes were killed, paused, cut off, wiped and restored. The slowest convergence took 30 s.
Twelve more runs made 145,871 writes, retries and discards in short histories on 4 depots. Their meetings were staged, so what each write had seen was known.

No clock was wrong, no power was cut, and there was no partial leaf. Only the shortest stories of each rule's alarms were read. 173 promises were not covered.
"Held" is only for the part that a rule tests, and says nothing of the known bugs.

**Held:** B1, B2, B3, B4, B5, B6, B7, B8, B9, B10, B14, B15, D1, D2, D5, D6, D11, D12, D16, D20, E1, E2, E3, E4, E5, E8, E11, E12, E21, E22, E23, E24, F1, F2, F3, F5, F6, F9, F11, S1, S2, S3, S4, S5, S7, S8, S9, M1, M2, M5, M6, M7, M8, M10, M12, M13, M14, C1, C2, C3, C4, C5, C6, C7, C8, C9, C11, C14, C15, N4, T1, T2, T4, T7, Q1, Q3, Q4, Q5, Q7, Q9, Q10, Q11, Q12, Q13, K1, K2, K3, K4, K5, K10, H1, H2, H5, H7, H8, H11, L1, L3, L4, L5, L7, W1, W3, W4, W7, W8, I1, I2, I4, I7, R1, R2, R3, R4, R6, R8, BK3, V2, Z1, Z3, Z13.

| Broken | By |
|---|---|
| D3 | [increment-that-two-depots-retried-counts-twice-after-an-expiry](bugs/increment-that-two-depots-retried-counts-twice-after-an-expiry.md) |
| D4 | [lapsed-counter-comes-back-with-a-set-that-a-removal-had-beaten](bugs/lapsed-counter-comes-back-with-a-set-that-a-removal-had-beaten.md) |
| N1 | [increment-that-two-depots-retried-counts-twice-after-an-expiry](bugs/increment-that-two-depots-retried-counts-twice-after-an-expiry.md) |
| T3 | [retried-value-returns-to-the-quarantine-as-deleted-when-it-expires](bugs/retried-value-returns-to-the-quarantine-as-deleted-when-it-expires.md) |
| Q2 | [retried-value-returns-to-the-quarantine-as-deleted-when-it-expires](bugs/retried-value-returns-to-the-quarantine-as-deleted-when-it-expires.md) |
| Q6 | [removed-counter-comes-back-as-lapsed-after-two-retries](bugs/removed-counter-comes-back-as-lapsed-after-two-retries.md), [increment-that-two-depots-retried-counts-twice-after-an-expiry](bugs/increment-that-two-depots-retried-counts-twice-after-an-expiry.md), [retried-value-returns-to-the-quarantine-as-deleted-when-it-expires](bugs/retried-value-returns-to-the-quarantine-as-deleted-when-it-expires.md) |
| Q8 | [lapsed-booking-comes-back-with-the-text-that-an-object-had-beaten](bugs/lapsed-booking-comes-back-with-the-text-that-an-object-had-beaten.md) |
| K7 | [retried-value-returns-to-the-quarantine-as-deleted-when-it-expires](bugs/retried-value-returns-to-the-quarantine-as-deleted-when-it-expires.md) |
| K9 | [lapsed-booking-comes-back-with-the-text-that-an-object-had-beaten](bugs/lapsed-booking-comes-back-with-the-text-that-an-object-had-beaten.md), [lapsed-counter-comes-back-with-a-set-that-a-removal-had-beaten](bugs/lapsed-counter-comes-back-with-a-set-that-a-removal-had-beaten.md) |
| K13 | [removed-counter-comes-back-as-lapsed-after-two-retries](bugs/removed-counter-comes-back-as-lapsed-after-two-retries.md) |
| W6 | [watch-never-hears-of-a-released-claim-after-a-restart](bugs/watch-never-hears-of-a-released-claim-after-a-restart.md) |

## Zones

Nine runs made 211,061 operations, with 239 faults, 122 moves among depots and every kind of leaf, and 92 epochs. Porcupine passed 2,027 keys' histories and failed none. Another 31 were undecided after 3 s. It rejected all 27 that had been spoilt on purpose.

## Leads that nobody has followed

- An empty `expired` entry that was not final went at a fold, once.
- If a whole document is listed as `expired`, to retry its set after its increments erases those. A test of the merge confirms that for retries by id, and not by filter. But by filter, increments that an epoch had summed were refused if another entry's `ttl` had been retried first.
- A conditional delete that was made in time becomes `lost-claim` once its key has been used again and has expired again.
- A second `carry-over` seems to list holds that the first had carried, and that have lapsed since.
- A node on a backup of 450e2491 refuses its superseded lists at first. Once it gave an empty one.
- With a disk that hangs in reads too, a backup gave no answer in 35 s. By the code, nothing bounds that wait but its client. It has not been staged again.
- A zone's move with millions of receipts may pass the limit for one write.
- At a partial leaf on a busy link, other clients' bookings kept a total's key awaited, so that 2 of 19 plain increments got 503.
- Only live links are watched for a narrow tunnel, so a bulk link may hang once the narrowing has ended.
- A second CSV header that lacks the key's heading, and shares few others, still passes as a record. Where every column is text, its cells are just those of a record, so no rule has been added.
- A depot with most of its voting neighbours behind its own thin uplink can still draft too soon.
- After `carry-over`, a depot that had some of the forked side's increments brings them again if it joins the kept side.
- A zone's late removal that an epoch folds first seems to be unlisted if the successor has set that field.
- A zone that f4a07a2b opened seems still to list an older depot's increment as the whole total.
- A list's owner that is in touch but does not answer may give an empty page, before its draft's name has spread.
