# On a link of 40 kbit/s, a watch with documents is cut in the middle of a large one, each time, and so shows nothing more

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: Z12, an answer has two minutes for each 128 KiB, which is 9 kbit/s; G6 and W6, a watch goes on and reports every change.

Expected: the event with a document of 1 MB arrives in about 220 s.
Got: the node ends the stream after two minutes, though the client takes bytes all the time. A watch that resumes gets the same event first.

With --control the link has 400 kbit/s. It takes three or four minutes.

## The cause

internal/server/httpapi/server.go, stream.Write sets one deadline for a whole event, where reply.go's send renews it for each piece.

## The fix

A stream is written piece by piece, by the same function as any other answer.

## The test

`TestALargeEventHasTimeForEachPiece`, in `internal/server/httpapi`.
`lab/bugs/testdata/watch-on-a-thin-link-never-gets-past-a-large-document` stages it on real nodes.
