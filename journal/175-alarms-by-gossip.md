# 175. Alarm codes, and how a hub hears of them

**Status:** in use.

**Summary:** Every alarm has a stable code. A depot's codes travel beside gossip, and only when they change, so a hub can report on depots that Prometheus cannot reach. Alarms that stand cost no bytes.

## The problem

Alarms were sentences, so a program could only count them or match their words. And they were only in a node's own status, while most depots are behind NAT. A ship with a failing disk was invisible from the shore.
Gossip already carried each depot's state, lag and age, but `/metrics` showed none of that.

## Codes

`api.Alarm` is a code and a text, made where the trouble is found. There are 37 codes for about 60 places: those that call for the same act share one. The status keeps `alarms` as strings, and `alarm_codes` runs beside it.
Tests hold the constants, the table in the manual and OpenAPI to one list, and a golden file holds each code to its bit.

## Options for carrying them

Mesh bytes a second that a hub and a dial-only depot send, in the simulated network, with 24 depots and 3 hubs. In the worst case every depot has a different alarm.

| | No alarms | Worst case |
|---|---|---|
| Before | 1,916 and 324 | |
| In each row's profile (built first) | 1,936 and 329 | 3,729 and 613 |
| A column that both ends of a link remember (chosen) | 1,916 and 325 | 1,916 and 325 |

- **In the profile.** It needed no state, and I guessed that depots would share a few sets. But each different set spells out a whole profile in every table. A small swarm paid double, and a large one, whose budget is fixed, would have got older word just when things go wrong.
- **A remembered column.** Links are reliable and ordered, so only changes need be sent. An entry takes the age of its row, so it needs no version number, and a restart needs no care. It costs two or three bytes a depot when a link opens or the roster changes, and 16 bytes of memory a depot on each link.
- **On the roster,** like a depot's release and disk. Not built: that is a durable write, which a depot with a failed disk cannot make.
- **Asking each depot at a scrape.** Not built: every scrape of every hub would cross 600 satellite links.

With 600 depots and 12 hubs, a hub sends 28,658 before, 28,757 with no alarms and 28,671 in the worst case. A depot sends 698, 711 and 716: these two minutes come soon after the start, and may include the first column on a link.
Over geostationary links all hubs knew of a new alarm in 2.3 s with 24 depots, and in 4.3 s with 600. Add up to 5 s until the node looks.
The tests are `TestAlarmsCostADepotNextToNothing` and `TestEveryHubHearsOfADepotsAlarms` in `protocol/mesh`, with `TIDELINE_LONG=1`.

On real processes, with 4 hubs and 8 idle depots behind NAT, of which 3 had an alarm, a depot's links carried 816, 816 and 815 bytes a second before, and 817, 818 and 817 after.
That is both directions with TLS, in three spells of 40 s, with the two builds side by side. Its processor time went from 20.7-21.8 to 21.4-22.4 ms a second, on a busy machine.
A hub takes 0.9 ms to give the series of 60 depots, and 7.5 ms for 600. What the look at its status every 5 s costs a node with 600 members has not been measured.

## Other choices

- **Unknown is not none.** Word that has passed through a node on protocol 9 has no alarms. A node keeps the freshest word that had them, and calls them unknown once that trails the rest by the gossip horizon.
- **`daemon/node` tells the mesh,** from the whole status, since some alarms are raised above the replica. So the mesh's own simulated swarms play these frames, and `lab/sim` does not: 40 of 40 histories told the same story before and after.
- **Series.** Four a depot at each hub would be 1.4 million where all 600 can be dialled. So beyond 32 hubs each reports a share, by a hash of the two names. The chance that none reports a given depot is about e^-32.
