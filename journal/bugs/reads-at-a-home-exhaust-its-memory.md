# Reads with ?at=home take no turn, so a burst of them takes a node past 4 GiB. So do pages of lapsed values (--lapsed)

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use. Reads with ?at=home, and pages of lapsed values, take no turn, so 1,000 at once of one 320 kB document take a node past 4 GiB (1.4 GiB for plain reads).

**Found by:** a model testing failing links and disks on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: Z5, a burst only makes requests wait, and the node keeps within its memory; "requests for pages take turns" (docs/formats/rules-api.md#overload).
  Z7, a depot needs 4 GiB (docs/operating.md#what-to-plan). D20, a node never crashes.
What a user does: a zone has a yard plan of 30,000 short fields (320 kB). 1,000 clients of its home each read it once, with ?at=home. The node has
  --memory 768MiB, the default for 4 GiB. With --lapsed an ordinary document of that size has expired, and they each ask for a page of lapsed values.
Expected: they wait, as plain reads of the same document do (--control).
Got: the node passes 4 GiB within seconds. The script then kills it, as such a machine would.

## The cause

Front.Get (internal/replica/front/read.go) waits for a turn before it resolves a document, and Homes.Read (internal/replica/home/grant.go) does not.
  Nor does Aside.Page (internal/protocol/aside/remote.go), which starts a job for each request. The budget is asked only once the answer has been built.
Shown in 2 runs of 2, and 1 of 1 with --lapsed. Plain reads peak at 1.2 to 1.4 GiB.

## The fix

A read at the home takes the same turn as any read by key, and uses the cached form of a large document. A process builds at most 32 pages of the lists at once.

That was not enough: at `50e1a55f` one run still reached 4,104 MiB. There were eight turns for each core, whatever the memory, so 256 on 32 cores. On five busy cores, 40 turns peaked at 1,089 MiB, and a build with 256 at 1,868 and 2,955 MiB.
There are now at most 32. That changes nothing up to four cores. A machine with over 32 no longer uses them all for reads by key; its speed was not measured.

## The test

`TestMoreCoresDoNotMultiplyTheMemoryOfReads` in `internal/replica/front`, and
`TestAReadAtTheHomeWaitsForItsTurn` in `lab/zonesim`.
`lab/bugs/testdata/reads-at-a-home-exhaust-its-memory` stages it on real nodes.
