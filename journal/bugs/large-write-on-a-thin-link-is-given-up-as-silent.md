# A large write over TLS on a thin link with a deep queue is given up as "silent" while its bytes are still crossing

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes of hangs and thin links on real nodes. The kind and rank are model-labelled.

## How it showed

Promise: G5 (docs/formats/rules-tools.md#slow-and-dead-links), the commands "wait for as long as bytes arrive".

`tideline put` sends 400 kB through a modem of 64 kbit/s that buffers 72 kB, which is 9 s.
Expected, and so with f4a07a2b: it is stored in a minute. Got: "it fell silent", and nothing is stored.

## The cause

831e1fc6, probeWhileWaiting (client/link.go), starts 10 s after the request does, though its body is still going. The probe needs
three round trips through the queue that the upload has filled, and has 20 s. With --control the queue is 0.4 s.

## The fix

A silent probe counts only if none of the request moved meanwhile: no more of its body was read, and the kernel holds as many of its bytes unacknowledged as before. Only Linux is asked for the latter. A probe also has its 20 s afresh after its handshake.
To begin probing once the body is written would not do: the kernel may still hold much of it, and a paused node never takes all of a large one.

## What it cost

A trace on each request, and two system calls for each probe. It was not timed. A node that pauses in the middle of an upload may take one more probe, 20 s, to be noticed.

## The test

`TestAWriteIsNotSilentWhileItsBytesCross` and `TestBytesThatLeaveTheKernelAreProgress`, in `client`.
`lab/bugs/testdata/large-write-on-a-thin-link-is-given-up-as-silent` stages it on real nodes.
