# A depot that restarts with a fast clock grants a claim on a hold that is still live, and the claim is then quarantined

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a depot that starts with its clock ahead, and a claim on a hold with a `ttl` before that depot has heard its neighbours' time. The hold stands, and the claim is listed as `lost-claim`. Nothing is lost.

**Found by:** the check against the promises, on real nodes.

## How it showed

The check against the promises met it in `clocks`, seed 542693, as a breach of P6 and P41. Only one client wrote the key, always at d1, and no link was cut.

At 22.3 s it took a hold for 3 s. At 23.1 s d1 was killed, and started with its clock an hour ahead. At 23.4 s d1 answered 404 for the key, and 200 to a put with `If-None-Match: *`, both marked stale.
By 23.9 s it had its neighbours' time. It showed the first hold again, and listed the second as `lost-claim`.

So a write that raced nothing was quarantined. The hold also read as absent before its deadline (P58), and so a condition that was false got no 412 (P46). The check excuses those two at a node whose clock is wrong.

## The cause

A depot that has just started cannot tell a fast clock from a long stop, and goes by its own clock until it hears its neighbours. It answered at once all the same.
[The rebuttal](claim-from-a-fast-clock-displaces-a-live-hold.md) then rightly fells the claim. `docs/promises.md` describes this under "Clocks", but the list of promises makes no exception for a depot that has neighbours to ask.

## The fix

A node asks the time before it answers anybody. If its clock is over a minute from the last time that it was sure of, its start waits until it has heard its neighbours' time, for at most 5 s. That mends reads, conditions and new deadlines alike.

To hold back only the claims concerned was rejected. A client would wait for seconds, or be refused, and reads would still be wrong.

A depot that hears nobody in that time is cut off, and must take writes. It [goes by its own clock](clock-that-nobody-can-check-ends-a-ttl-early.md), and the rebuttal remains for that.

## What it cost

A start after a reboot and a stop of over a minute takes a few round trips longer, or 5 s longer if the depot is cut off. A swarm of one depot does not wait.

## The test

`TestADepotThatRestartsWithAFastClockGrantsNoClaimOnALiveHold` in `internal/daemon/node`. `TestADepotThatRestartsCutOffAnswersWhenItHasWaitedForTheTime` shows that the wait ends. The reproduction is `lab/bugs/testdata/restarted-fast-clock-grants-a-claim-on-a-live-hold` (at `ad775b05`), which now runs real nodes, since the wait is part of starting one.
