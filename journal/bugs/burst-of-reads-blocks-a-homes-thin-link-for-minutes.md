# Ten seconds of too many ?at=home reads block a home's thin uplink for minutes after every reader has been refused, and its own writes with it

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use. Ten seconds of ?at=home reads of a 100 kB document queue 10 MB of answers that nobody waits for on a home's 256 kbit live link, so its zone is unreachable and its own small write takes 329 s to arrive.

**Found by:** a model testing failing links and disks on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: Z13, an overloaded node recovers as soon as its clients ask for less. B8 and E12, the 60 s to converge, since the changes are a few bytes.
  H2 and H16, a forwarded write takes about a round trip (docs/homes.md).
What a user does: a home has an uplink of 256 kbit/s, and is told so. For ten seconds, clients of the other depot read a 100 kB manifest in its zone
  with ?at=home, ten times a second. Nearly all get 503 after their ten seconds, and stop. A client of the home then makes one small plain write.
Expected: it shows at the other depot within 60 s, and the zone takes writes from there again.
Got: it takes 329 s. Meanwhile both depots say `offline`, and writes to the zone get 503 home_unreachable. With a third depot, only the zone is cut off.

## The cause

Ask.sendAnswer (internal/protocol/ask/ask.go) puts each answer, whole, in the live link's queue. It asks neither the uplink's pace nor how long
  that queue is, and nothing takes an answer back once its caller's deadline has passed. So 10 MB that nobody waits for go ahead of all later frames.
Shown in 3 runs of 3. With --control the reads are plain ones. It waits 60 s; --whole waits to the end.

## The fix

A request or an answer of over 16 KiB enters a link's queue only while that has under 64 KiB, and is dropped if that takes 3 s (`protocol/ask/outbox.go`). A caller that still waits asks again.
The cost is that a long answer now waits behind a bulk transfer that keeps the link full. That was not measured, and [starved a zone's reads](backlog-on-a-thin-link-starves-a-zones-long-reads.md).

## The test

`TestABurstOfLongAnswersLeavesAThinLinkFreeOnceNobodyWaits` in `internal/protocol/ask`.
`lab/bugs/testdata/burst-of-reads-blocks-a-homes-thin-link-for-minutes` stages it on real nodes.
