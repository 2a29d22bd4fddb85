// Package zonesim plays seeded histories of zones, on real replicas with the simulator's network, clock and disks.
//
// Clients at every depot take, renew and release holds, while links are cut, machines are killed, disks are replaced,
// zones are moved, and writes reach them that did not come from their homes. Each zone's history must be linearizable,
// which rules out two grants of one key, and every repeat of a request must get the first answer.
//
// It is apart from package sim, whose model is that of the merge. It has only tests: see docs/testing.md.
package zonesim
