# A partial leaf makes a conditional write twice, if the client repeats it after the upstream's disk has been replaced

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault. A conditional increment that got 504 at a partial leaf, and is repeated there with its Idempotency-Key as told, counts twice if the upstream has meanwhile started on an empty disk.

**Found by:** a model testing leaves on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: PL6 (docs/partial-leaves.md#conditional-writes: after 504, "send it to this leaf again with the same Idempotency-Key,
within ten minutes"), S4 (same node, same disk) and D3; a leaf's promises hold through "any loss of its upstream".

What a user does: a client of a partial leaf adds 100 to an account, with If-Match: * and an Idempotency-Key. The upstream makes the
write, but its answer is lost, so the client gets 504. That depot dies, and starts on an empty disk. The client repeats the request
at the same leaf, as the 504 tells it to, within a minute.

Expected: a balance of 100, or else 504 again.
Got: 200 with a new change, and a balance of 200 at every depot.

## The cause

internal/replica/proxy/proxy.go, Forwarder.sendAsBefore, notes only the name of the depot that a key went to (subjectOf), and
the request does not say that it is a repeat. The new disk has that name but not the key, so proxy.serve judges it afresh.

Seen in 3 runs of 3. With --control the depot restarts on its own disk.

## The fix

The leaf notes the upstream's writer beside its name, and every sending carries it, in five bytes. A depot that does not know the key makes the write only if that is its present writer, or if it is current and its own log has all of that writer's changes. Otherwise the answer stays 504. That covers an old copy of the disk too, unless the only depots that have the write are out of touch.

The price: a request that never arrived also stays 504, if the depot restarted and had written nothing since the last epoch. An upstream of protocol 10 gives no writer, and keeps the bug.
The first try put the writer after the edits, where it was read as one.

## The test

`TestARepeatTakesEffectOnceWhateverDiskItsDepotHas` in `lab/leafsim`.
`lab/bugs/testdata/partial-leaf-counts-a-repeat-twice-if-its-upstream-lost-its-disk` stages it on real nodes.
