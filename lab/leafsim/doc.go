// Package leafsim plays whole swarms with leaves, on a simulated network and simulated disks. It has only tests.
//
// Random histories check the promises of docs/leaves.md under partitions, crashes, pauses, and disks that are wiped or put back. Stories
// play what chance would rarely bring about, and the tests of costs count bytes on thin links.
//
//	go test ./lab/leafsim -run Histories -histories 1000
//	go test ./lab/leafsim -run Histories -seed 7 -histories 1 -story
package leafsim
