# A fetch that is overtaken

2027-01-04

**The problem.** A fetch went straight to each new epoch, and we believed that this cost little, as verified ranges count toward the next. [The outside check](41-returns-seen-from-outside.md) tried an empty disk on links of 45 kB/s, with an epoch
every seven seconds. The snapshot was a single range, nothing was ever verified, and the node never joined. It took three tries to mend, and the check was left as it was each time.

| Seed | What happened | What we changed |
|---|---|---|
| 195648411 | Every epoch restarted the fetch | A fetch gets twice as long each time that one is given up |
| 585368853 | Doubling ends, but threw away three part-fetched copies first | A fetch also goes on while over a quarter of what it has received is unverified |
| 741521312 | The fetch was overtaken just as it finished. A finished snapshot that was never adopted was not used as a base, only an unfinished one | Any nearer ancestor on the shelf is built on, and a fetch that is finishing is left to finish |

The last was an older flaw, which a crash between finishing and adopting would also have met.

**Why not always finish?** Sources keep an old epoch only for those who are already connected, so the fetch might end up with one slow source, or with fellow fetchers who all lack the same range.
**Why keep the doubling?** Our first rule gave time only to a fetch that was receiving. In simulation the abandoned bytes clogged the link, so the next fetch was overtaken before it had begun to receive.
