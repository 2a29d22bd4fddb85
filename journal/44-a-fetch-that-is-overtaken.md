# A fetch that is overtaken

**Status:** in use. The rules for asking two sources at once were replaced by [entry 75](75-one-scheduler.md).

**Summary:** a node with an empty disk and a slow link never joined, because each new epoch made it start its fetch again. Now a fetch gets twice as long each time that it is given up, is allowed to finish if much would be wasted,
and builds on any snapshot that the node has already fetched. It took three tries, each shown up by the same check.

**Background.** A snapshot is fetched in key *ranges*, and a range is *verified* once it matches its hash. A fetch is *overtaken* when a newer epoch is committed before it ends. The *shelf* is the snapshots that a node has on disk.
To *hedge* is to ask a second source for a range that is late.

2027-01-04

**The problem.** A fetch went straight to each new epoch, and we believed that this cost little, as verified ranges count toward the next. [The outside check](41-returns-seen-from-outside.md) tried an empty disk on links of 45 kB/s, with an epoch
every seven seconds. The snapshot was a single range, nothing was ever verified, and the node never joined. It took three tries to mend, and the check was left as it was each time.

| Seed | What happened | What we changed |
|---|---|---|
| 195648411 | Every epoch restarted the fetch | A fetch gets twice as long each time that one is given up |
| 585368853 | Doubling ends, but threw away three part-fetched copies first | A fetch also goes on while over a quarter of what it has received is unverified |
| 741521312 | The fetch was overtaken just as it finished. A finished snapshot that was never adopted was not used as a base, only an unfinished one | Any nearer ancestor on the shelf is built on, and a fetch that is finishing is left to finish |

The last was an older flaw, which a crash between finishing and adopting would also have met.

**Why not always finish?** A source keeps an old epoch only for the fetchers that are already connected to it, so the fetch might end up with one slow source, or with fellow fetchers who all lack the same range.
**Why keep the doubling?** Our first rule gave time only to a fetch that was receiving. In simulation the abandoned bytes clogged the link, so the next fetch was overtaken before it had begun to receive.

**What a review then found.** Building on an unadopted ancestor meant reading its index, and an unreadable sector there failed every build. Such an index is now passed over.

Our test of the second row first capped the fetcher's downlink, and failed. We took that for the test's fault and capped the sources' uplinks instead. The review showed that the draft was right to fail: on a downlink
thinner than the node knows, a second source is asked before the first chunk has come, and the two copies share the link. With twelve sources on 10 KiB/s the fetch had not ended after 106 simulated minutes.
A range is now asked of two sources at most, and each stall makes the next wait longer, so it ends. **It still takes about twice its floor,** against 1.03 to 1.15 with no hedging; that was [fixed later](46-a-long-path.md#a-thin-downlink-again).
