# One damaged block under an undecided claim stopped every read and write at a depot, and slowed its own repair

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It takes damage to a block of the snapshot that holds a document with a conditional write which no epoch has decided. The depot then answers 503 `repairing` for every document until peers have refilled it, which a cut-off depot must wait for. Nothing is lost.

## How it showed

In the check against the promises (`damage`, seed 712154), a pack of 244 bytes was damaged at one node. With all its links up, that node refused every read and write for 40 s, took in no other depot's writes, and sent none of its own.
Each refusal took about half a second, and two requests for its status took 12 and 25 s. It fetched the 300 kB that it needed only as its clients stopped. The machine was heavily loaded, but the other nodes made an epoch in under a second meanwhile.

In `ruin` (seed 871563) a node whose overlay was damaged too had fetched a sound snapshot within two seconds. It did not swap to it for another 62 s, during most of which it took its overlay back at about 45 changes a second. The cause of that was not traced, and may be a second one.

## The cause

Every view needs the verdicts on all undecided transactions. If the replay cannot read one document's block, `Judge.catchUp` in `internal/storage/view` fails, and keeps nothing. So no view can be taken, whichever document is asked for. The reproduction shows that much.

The slowness was read from the code, and not measured apart: each request, and each job of the repair, starts the whole replay again under the judge's one lock, and fails at the same place.

## The fix
The replay that serves reads now takes a document that it cannot read for an absent one, and goes on. It then lists that key, and all that a chain of undecided transactions ties to it.
Those are withheld from reads, lists and writes. No other verdict can depend on the guess, since a transaction meets only those that share a key with it.
The replay is kept, so a refusal is cheap. It starts afresh after a repair, and at each check of the disk. A fold never guesses.

Letting such a transaction wait was weighed. Its rivals would then have been judged as if it were not there.

Every replay also began by reading the block where a snapshot keeps the transactions that it left undecided, so damage there did the same with no claim at all. It now reads there only if the block has an unsettled document.
If the records of undecided transactions are themselves damaged, nothing says which keys they write, and every request is still refused until the repair. Those refusals come at once.

## What it cost
While there is such damage, a new batch that ties another key to it makes the node go through all undecided transactions again.

## The test
`TestDamageUnderAClaimWithholdsOnlyTheKeysThatAreTiedToIt`, in `internal/storage/store`.
