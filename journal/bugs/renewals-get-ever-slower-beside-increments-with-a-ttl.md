# A document that takes increments with a ttl, and is renewed by its version, gets slower with each write

**Status:** open

**Rank:** 1, crash or hang

**Exposed:** It can happen if one document takes plain increments with a `ttl` and conditional writes with a `ttl` in turn, hundreds of times between two epochs.

**Found by:** a model testing claims and counters on real nodes. The kind and rank are model-labelled.

## How it showed

A round of one increment and one renewal allocated 488 KiB at first, and 1,886 by the thousandth. A write went from 2.1 to 6.3 ms of processor time in 1,250 rounds. Memory stayed near 60 MiB. f4a07a2b has it too.
If the round also has a conditional increment, its cost grows with the square of the rounds: a write took 74 ms within 700.

Of 275 random cycles of two or three writes to one key, 71 grew by over 1.6 times within 300 rounds. Nearly all mix a `ttl` with claims. They have not been sorted by cause.

## The cause

The cached document gains three entries in each round.

- Each increment opens a total of its own, since `editor.totalToRaise` finds the earlier ones unaccepted. The cache adds up only the totals of transactions.
- No renewal's Expiry is left out, nor its Claim. Which condition of `abridger.thinLifetimes` keeps them has not been traced.

With conditional increments, their Touches and Claims stay too.

## What is left to try

No fix has been tried. Expiry lists a total from some point to its end, so raising an earlier total may change what a deadline takes. That needs the model. Thinning the renewals would change no verdict, but leaves the totals.

## The test

`lab/bugs/testdata/renewals-get-ever-slower-beside-increments-with-a-ttl` counts the cache's entries, and is expected to fail.
