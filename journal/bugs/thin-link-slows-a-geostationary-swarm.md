# On geostationary links, one thin link can slow a busy writer's changes to the other depots

**Status:** open

**Rank:** 2, crash or hang

**Exposed:** A swarm on geostationary links, in which one depot's link is too thin for large documents that are being written. Other depots may then get those at a few kilobytes a second. They say so: they are stale, with a true lag. Nothing is lost.

**Found by:** a developer, in the simulator's histories with a thin link.

## How it showed

One depot had 8 or 16 kB/s down, and another, with an unlimited uplink, wrote twice that in documents of 16 to 32 kB. Healthy depots fell 25 s behind, and one was still a minute behind a minute after the link was widened.
Each got one or two changes in a run, and then asked again, which takes over 3 s on such a path. On quicker paths no healthy depot fell behind. But in one history of 80, a thin uplink's backlog of 2 MB had not crossed a minute after the link was widened.

A later sample was worse. It showed in at least 7 of 30 histories, and in two the backlog had not crossed five minutes after the link was widened.

## The cause

Not proved. The writer seems to take its slow neighbour for a sign that its own uplink is thin, and to ration runs to all (`relay/burst.go`).

## The test

`lab/bugs/testdata/thin-link-slows-a-geostationary-swarm`, which is expected to fail.
