# A read error that passes, as a home starts, deletes its sound permit. Its zones stay closed, and cannot be opened while it is cut off

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a rare combination. A passing EIO on the file permit or origin at a start deletes the sound permit, so a cut-off home answers home_closed, and cannot be opened, for the rest of its outage.

**Found by:** a model testing homes on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: D14, "A file that the disk refuses to read is kept and tried again, so an error that passes costs nothing"
  (docs/formats/rules-swarm.md#disks). H3, a home that is cut off goes on granting, across restarts too (docs/homes.md).
What a user does: a home is cut off, and restarts. For its first two seconds the disk answers EIO to reads of one small file: `permit`,
  or with --origin `origin`. No byte is damaged, and no grant is lost. The operator restarts it once more, with a healthy disk.
Expected: the home grants again.
Got: 503 home_closed, for good. `tideline home open` is refused while it is stale, so the depot grants nothing for the rest of its outage.

## The cause

vfs.Load and loadOrigin (internal/daemon/node/origin.go) use vfs.ReadAll, which gives zeros for a refused page and drops the word that it
  was refused. permit.load (internal/replica/home/permit.go) takes that for damage, or for a copied folder, and deletes the file at once.
Shown in 3 runs of 3. With --control the reads succeed. It needs strace.

## The fix

A permit that the disk refuses to read is kept, and read again each second. The zones are closed meanwhile. An `origin` that cannot be read is judged by its witness alone ([journal 381](../381-a-witness-outside-the-disk.md)).

## The test

`TestAReadErrorThatPassesLeavesTheZoneOpen` in `lab/zonesim`, and `TestAnOriginThatCannotBeReadIsNoCopy` in `internal/daemon/node`.
`lab/bugs/testdata/passing-read-error-closes-a-cut-off-homes-zones` stages it on real nodes.
