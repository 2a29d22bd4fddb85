# 301. Leads, second readings, and the open bugs' labels

**Status:** a record.

**Summary:** two leads were real and are mended, one is retired, and the rest are still untraced. Three fixes had a second reading, which found no fault. No open bug was found to lose a value, but six are close to wrong answers.

## Leads

| Lead | Outcome |
|---|---|
| An `EXPIREAT` from format 8 can come forward in format 9 | Real. The flag now marks the deadlines that may be made earlier, so none from format 8 is. It costs each `ttl` at most a byte. `TestADeadlineFromFormat8IsNotMadeEarlierInFormat9` |
| Honest peers are blamed for a bad frame | Real, and only a false warning. A depot that expects no homecoming gives a dialled link to the rejoin, and then found a homecoming's request on it. It now closes that link quietly |
| A sole voter on a copied folder needs a second `vouch` if it restarts just after the first | Retired, by reading. A vouch is for one start, and the folder's mark is saved from the next tick. A stop before that errs on the safe side |
| The simulator believed any amount by which a deadline came forward | It now requires that all of the `ttl` is left, to within 4 s, by the time that the depot goes by |
| The two of [285](285-what-the-histories-found-after-the-proxies.md#open), and those of [183](183-leads-that-have-no-reproduction.md) | Not traced |

## Second readings

These were read and not run, by somebody who had not written them.

| Fix | Finding |
|---|---|
| Taking lost writes back from a file of given-up ones | It takes the same steps, under the same locks, as `Reread`, and the file goes only after a checkpoint. If that checkpoint fails, the spans count as stranded, and the file stays until an epoch covers them. The file has no receipts, so a repeated request can land again, as it can whenever every copy of a receipt is damaged |
| A bundle's name | Sound. Two sealings of the same changes share a name once in four billion |
| The flag for `EXPIREAT` | Sound, but for the lead above |

The fix that lets a leaf make up for a copied folder has still had no second reading.

## The open bugs, as a user would see them

We read each entry for a loss or a wrong answer under another label. In every one the values show or are listed. Two families come close, and neither was mended.

- [Two claims on one version](bugs/two-claims-are-granted-on-one-version.md). The second is granted only when the document is again exactly what its client read, so two never hold one field at once. But a conditional write that changes nothing is no lock, and a client that uses it as one is misled.
- Five bugs leave a batch standing in part, by a deadline. The client was promised all or nothing, and sees its claim beside a document that has expired, with its edit listed. That is the outcome which is allowed once a batch is final, so an application must already bear it.
  They share a cause: the replay decides from notices which deadline governs a document, and the merge decides that again from the whole document. They differ where creations have merged or been cleared. To let such an edit lapse would hide the tear and not mend it.
