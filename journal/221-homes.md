# A final answer comes from one writer

**Status:** in use.

**Summary:** the keys under `@home/NAME/` are written by one disk alone, which checks each condition in its own commit. The merge is unchanged.
Each such document is stored twice, so that nothing which did not come from the home can show over a grant. Other nodes spend about 15 times less on a grant than on a claim.

## The problem

Two connected depots that claimed one crane 50 ms apart were both told yes, in 30 races of 30. They learnt who had it at the next epoch. `tideline compact` made that 1 s on `leo` and 6 s on `geo`, with few documents, and never at a depot that was cut off.

## Who decides

| Option | |
|---|---|
| A majority for each claim | Two rounds among 301 voters, and no answer at all for a depot that is cut off. Not built |
| A home for any prefix | A depot that had not heard of the home put the key, and the grant was superseded. It needs a promise from every depot, absent ones too |
| **A home for reserved keys** | Needs no agreement |

A trial on real stores broke the plain form in three more ways. Each is now a test in `lab/zonesim`.

| History | Rule |
|---|---|
| A cut-off home renewed a hold in time, the others made an epoch, and the hold vanished | The deadline is a member of the document, and the home deletes |
| A request was refused, the crane was released, and a repeat of the request took it | A refusal has a receipt, as a write does |
| A dead home's late delete quarantined its successor's grant | A successor writes every document afresh |

## Writes that did not come from the home

The last rule was not enough. A late *creation* merges with the successor's document, and the later timestamp shows. And a depot on the previous release can write to any key.

| Option | Why not |
|---|---|
| The home repairs what it finds | The wrong value shows until then, for hours if the home is cut off |
| Reads leave out other writers' entries | A fold drops what those replace, so the grant is gone at the next epoch |
| The fold leaves them out too | That changes the merge, and cannot be done in format 8, which is just when old releases write |
| Keep grants only under the swarm's own keys, with the term in the key | Right, but watches, feeds, indexes, digests and old releases would all see no zone |
| **That, and a copy under the client's key** | Chosen. Only `Get`, scans and the indexes' reader know of zones |

These were reasoned through, and only the last was built. A foreign write reaches just the copy. The home deletes the copy with a causal context that stops short of the values which differ from the grant, and the merge lists those by its usual rule.

The copy has a price. With no disk to wait for, a grant takes 45 µs at the home against 33 for a plain write, in one run. On a real disk its median is 2 to 6% longer.

## What it saves

20,000 writes of `contend` by four depots, at a fifth, on one busy core:

| | Apply, µs | Fold, µs | Bytes |
|---|--:|--:|--:|
| Claims | 62, 94, 86 | 41, 65, 55 | 60 |
| Grants | 4.2, 5.6, 6.2 | 2.3, 3.5, 3.5 | 31 |

On six real nodes, `homed` converged in 9.2, 10.5 and 11.1 s. `contend` took 28.0 s in the one run that was given time to end. A node's whole processor time in the return fell only 3.6 times, since each was also a home, and served its own clients' scans.

## Wrong turns

- What a home expired was at first listed a second later, so for that second it was in no read and no list. The values that wait are now part of each page.
- `import` put zones and other keys in one batch, and `carry-over` put its mark beside a zone's key. Both got `two_homes`.
- A document with the reserved member made `home open` fail, and could not be deleted while the zone was closed. It is now quarantined.
