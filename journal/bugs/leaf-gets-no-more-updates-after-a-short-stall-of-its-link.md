# After its link has stalled for two seconds, a leaf never gets another update, though the link is up and healthy

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes an ordinary fault. After 2 s of packet loss during an update, the upstream's send window deadlocks, and a full leaf, partial leaf or urgent lane gets no further update while its healthy connection lasts, in the state paced with no alarm (also hit by itself in 2 of 5 load runs).

**Found by:** a model testing leaves on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

It takes leaves with every key, partial leaves and urgent prefixes alike.

Promises: L4 (docs/leaves.md#what-a-leaf-promises: "Once writes stop, it converges within its pace, plus the transfer"), L11
(urgent changes "cross the link at once") and D20.

What a user does: a depot writes a document of 12 kB, and a quarter of a minute later one of 24 kB. During the second the ships'
links drop packets for 2 s, as in a satellite's hand-over. No connection breaks. The depot then makes a small write.

Expected: each ship shows that within its pace of 1 s.
Got: none shows it, or anything later, for as long as its connection lasts. Pulses still come, so it keeps its upstream. Its state
is paced, with no alarm, and status --wait succeeds. A partial leaf or a lane gets no more epochs either.
It was first seen under a mixed load, in 2 of 5 runs of five minutes, after a cut of 1 s and after a pause of 8 s.

## The cause

internal/protocol/leaf/send.go, Server.push, asks for a receipt only after PieceBytes (up to 16,000), or if the window is
shut when the piece is sent. A late receipt makes window.Window.NoteReceived lower the rate, and so shrink the window, down to
3 KiB. If more than that has been sent since with no receipt asked for, the window is shut and no receipt is owed. Nothing times
out, and a want carries no count of bytes.

Seen in 3 runs of 3, at all three ships. With --control the links do not stall.

## The fix

Whenever the window needs a receipt, and none has been asked for since the last data, the upstream asks in an empty piece of two bytes. Leaves of protocol 10 answer that too.
The hand-in uses the same window, but its taker answers every piece, and a round that has no answer is given up.

## The test

`TestUpdatesGoOnAfterStallsOfTheLink` in `lab/leafsim`.
`lab/bugs/testdata/leaf-gets-no-more-updates-after-a-short-stall-of-its-link` stages it on real nodes.
