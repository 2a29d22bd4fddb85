# After `refound` on a copy of a home's folder, the zone stays open, and a key that is held is granted again

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination. refound marks a copied folder as an original, so its zones stay open and the home grants, finally, a key whose earlier final grant a survivor holds.

**Found by:** a model testing homes on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: H12, "A disk that is new, copied, restored or has lost a grant closes its zones", so "a key is never granted twice"
  (docs/promises.md#homes; docs/homes.md#when-the-homes-disk-is-replaced).
What a user does: keeps a plain copy (`cp -a`) of the stopped home's data folder. Later in that epoch the home grants a crane to Ada, with `?copies=2`.
  The home's disk and two more of four voters are lost. The operator puts the copy back, and follows docs/runbooks/lost-majority.md with the home as
  founder, which is on the highest epoch. Before the other survivor has followed, a client asks the home for the crane with `If-None-Match: *`.
Expected: 503 `home_closed`, as on the same copy without `refound`, or on a restored backup with it.
Got: 200, "final": true. Once the survivor follows, Bea holds the crane everywhere, and Ada's final grant is a conflict.

## The cause

internal/daemon/node/offline.go, Refound, ends with saveOrigin(disk, catchup.Original). That wipes out the only sign that the folder is
  a copy before any node has started on it, so the home never closes its zones.
Shown in 4 runs of 4. With --control the node is started once on the copy before `refound`, and the second request gets 503.

## The fix

`refound` first deletes the permit of any folder that cannot show itself to be the latest, so its zones must be opened again. That includes one whose machine has rebooted since the node ran.

## The test

`TestACopyClosesItsZoneOnceEvenIfItIsRefounded` in `internal/daemon/node`.
`lab/bugs/testdata/refound-on-a-copied-folder-grants-a-key-twice` stages it on real nodes.
