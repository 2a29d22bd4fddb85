# 332. A cached document has an annex

**Status:** in use. It mends the common patterns, and not [their cause](bugs/lost-claims-and-claimed-members-slow-a-document.md).

**Summary:** the cache moves a busy document's lost claims, and its fields that have come and gone, to a map that [may spill](331-spilling.md). A read needs only their number, and a write takes back what it might name.

## The problem

Abridging leaves out what the same writer's later transactions have written over. But a lost claim is a quarantine entry, and a claim on a field of its own has no successor.
So after 800 conditional patches that each added a member and removed one, a write started from four times as many entries as after 200.

## The design

- A field goes to the annex once nothing at or beneath it shows. It comes back when an entry arrives for it, or an edit reaches it.
- A lost claim goes there unless a read would name it. The annex keeps samples, and an edit is tried with and without them. If that makes a difference, they all come back.

So no rule of the merge knows of the annex, and a test can hold it to one thing: each read and write must equal that of the whole document.

## What was rejected, and what failed

| | Why |
|---|---|
| Keeping only hashes of the paths | An application that reuses names would have the whole history read again for each |
| The first form of the trial | It was unsound: a sample's transaction could be named for another of its entries |
| Annexing the newest claims too | The annex was made afresh whenever one fell |
| Taking everything back for a set or a deadline | 200 rounds took about 7 s, against 2 with no annex. Removals got floors, and one round went from 66 ms to 2 |
| An annex for deleted incarnations | Worked through, and not built. Two of its rules would change, and claims on new fields would still grow |

## What it costs

A write beside annexed claims is worked out up to five times. Where keys have a few dozen lost claims and are seldom written twice, a write took 550 to 870 µs, against 380 to 500.
And it is a second form of the document, which [has differed from the first](bugs/cached-document-differs-from-the-whole-one.md).
