# One small ?at=home read a second makes a partial leaf ignore its pace and spend its whole month's budget at once, after which it takes no updates

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use.

**Found by:** a model testing zones and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use.
Promise: L8 and L4, docs/leaves.md#the-budget: "The leaf spreads what is left over the rest of the month, and slows its pace to fit". Only the questions themselves are exempt.
Expected: at --pace 10m, the reads cost their own bytes, some 1 kB each.
Got: each read fetches a whole update of all the leaf's other keys. 3 MB are gone in half a minute, and the leaf raises budget_spent.

--control reads the key locally.

## The cause

replica/homes.go, Config.Ask, calls Hurry after every answer of a home, even a read's, which nothing waits to see. leaf/pace.go, setTerms,
lets a hurry skip the budget's wait as well as the pace. (Refused claims hurry too: proxy.Forwarder.send.)

## The fix

A read at a home asks for no update, since its answer carries the document. A write still does.

## The test

`TestAReadAtHomeFetchesNoUpdate` in `lab/leafsim`.
`lab/bugs/testdata/reads-at-home-spend-a-partial-leafs-month-in-minutes` stages it on real nodes.
