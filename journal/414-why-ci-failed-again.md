# 414. Why CI failed again, on a commit that had passed it

**Status:** a record.

**Summary:** One scenario's judge was wrong, and one reproduction failed whose name was not kept. Loops found two bugs of the product, and races in the set-up of about 25 scripts.

## The scenarios

We played all but `hundred` eight times with CI's seeds, on cores that other work shared.

| What failed | How often | Cause | What we did |
|---|---|---|---|
| `ruin`, P54 | In CI | The judge matched an entry to its write only if that was its batch's last edit. So it wanted a retried put to remove increments that it had never seen | It matches any edit. CI's record now passes |
| `deadlines`, P50 | 1 of 8 | [A bug](bugs/batch-that-outlasts-a-lost-renewal-lists-seen-increments-as-expired.md) | Fixed the product |
| Nine others, P21 | 12 of 656 | A write took over 2 s, with up to nine runnable threads for each core. Three were `overload`, as its burst began. With priority on its cores, its slowest write took under 1 s | Nothing. CI gives each scenario cores of its own |

So about one series in five met a breach that was not about time, and more such are likely.

## The reproductions

Four of five passes were clean, at three times CI's load. Our first guess was CI's environment: a private folder, `CI=true`, no input and ignored interrupts. It made no difference. Nor did a clock just after midnight, for the four scripts on budgets that we tried so.

The fifth pass failed in `retried-superseded-value-stays-listed`, and a loop of that failed 5 times in 60. It had to catch a window of 1 s, and polled every 1.1 s, so the outcome went by the machine's speed.
It had also met [a false 404](bugs/retry-gets-404-while-its-value-is-withdrawn.md). That CI met this script is only inferred.

A later run on a quiet machine gave a likelier cause: `restored-depot-lists-the-wrong-values-after-a-homecoming` staged nothing in 20 attempts. Its stayers wrote too little for a fold to drop their values, which had been mended in two scripts like it, and not in this one. With the same set-up, 10 of 12 attempts staged.

Reading the others found three that compared processor times taken a minute apart, and others that slept where they should have waited for a condition. Their set-up is mended, and what they assert is unchanged.

A second reader found four of those changes weaker. Three scripts had begun to play an outage again after a stall, and have their old text back.

## The records of clients

At e0e15e10, 20 runs with 149,051 acknowledged writes found two bugs, and 125 promises held. At 64d00d64 the same checker found three more: [the results](../lab/promises/results.md) have that.

## Leads that nobody has followed

- Of 275 random cycles of writes to one document, 71 grew in cost, mostly with a `ttl` beside claims. Three were traced and filed, and two of those are fixed.
- A lost batch that increments `o.c` and then puts without `o`, and then a lost removal of `o`, once left `o:{}` after an epoch and a retry.
- One history of three lost batches under a mended clock was right before 2336389f, and wrong after it.
- A withdrawal drops the names that a plain value now keeps, so an overwritten value may show again at a depot that lags.
- Holds that were taken just after all clocks went back 20 s, for the second time, read as absent for some seconds.
- `TestADocumentWithAnAnnexReadsAndWritesAsTheWholeOneDoes` fails with `-first 1059`, which is outside its usual seeds.
- Any leap ahead of a home's clock may end its holds early.
- `carry-over` from a leaf that saw a conditional removal, which later lost and was discarded, may still carry that removal over. It needlessly lists a leaf's removal of a value that the depot had rewritten unchanged.
- After 5543be87, one entry in 270 histories was listed as `deleted`, and not as `lost-claim`.
- **A possible loss.** At b90e8618, `deadlines` (seed 35) broke P1 and P42 once: a plain batch's value was neither shown nor quarantined, after a conditional put that removed it had lost. The key had several deadlines, so the check may be wrong. [Journal 610](610-why-deadlines-kept-failing.md) follows it.
