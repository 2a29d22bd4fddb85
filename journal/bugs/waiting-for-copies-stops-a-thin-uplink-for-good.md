# After a short outage, clients that wait for copies keep their depot's writes from leaving it, for as long as they write

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes an ordinary fault. After a 45 s outage at a depot with a 256 kbit/s uplink and ten small writes a second with ?copies=2&wait=1m, the questions about copies fill the uplink, and its backlog and later writes stay on one disk while clients go on (6 s without ?copies).

**Found by:** a model testing failing links and disks on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Every write from then on is on one disk.

Promises: B9, D6 and D20 (docs/networks.md#when-a-depots-link-fails: "There is nothing to do ... Once the link is back, it
rejoins"), E14 and F5.

What a user does: at one depot of seven, whose uplink is 256 kbit/s and which has been told so, clients make ten writes of 300
bytes a second with ?copies=2&wait=1m. Each gets 200 at once. The link fails for 45 s, and comes back as it was.

Expected: the backlog of about 100 kB crosses in some seconds, as it does if the same writes do not ask for copies.
Got: it does not cross (in 3 runs none of it), nor does any later write. Each gets 202 after its minute. The depot has all six
neighbours, but mostly calls itself offline. The alarm writes_not_leaving points at the uplink and the amount written.

## The cause

internal/protocol/copies/copies.go, Copies.Tick and startRound, send a new question for each waiting request to every
neighbour every second, and passOn does not look at the link's queue. 450 waiting requests make over twice the uplink in
questions. The relay sends changes only while that queue is short (relay/serve.go, maxLiveQueue; transfer/serve.go, roomBytes),
so the changes that would end the waiting never go, and new requests take the place of those that time out.

Seen in 4 runs of 4. With --control the writes do not ask for copies.

## The fix

While no search gains a holder, only the oldest asks each second, and the rest share eight rounds a second. Any answer lets them all ask again. A write's first question goes at once, as before.

## The test

`TestQuestionsAboutCopiesLeaveRoomForTheWrites`, in `internal/replica`. It counts the questions' bytes. A first version waited for the collapse itself, which the simulated links did not show.
`lab/bugs/testdata/waiting-for-copies-stops-a-thin-uplink-for-good` stages it on real nodes.
