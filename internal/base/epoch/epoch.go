// Package epoch names the swarm's agreed snapshots and those who vote on them.
//
// An [ID]'s hash covers the whole snapshot, its ancestry and its voters, so two
// nodes with one ID hold the same documents.
package epoch

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Hash is a SHA-256.
type Hash [32]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// ReadHash reads 32 bytes.
func ReadHash(r *wire.Reader) (h Hash) {
	copy(h[:], r.Fixed(len(h)))
	return h
}

// ID names an epoch, or a candidate to become one. The first epoch is number 1;
// the zero ID is a node with an empty disk.
type ID struct {
	Number uint64
	Hash   Hash // of the snapshot's manifest
}

func (id ID) String() string { return fmt.Sprintf("%d:%x", id.Number, id.Hash[:4]) }

// Append adds the ID's encoding to b.
func (id ID) Append(b []byte) []byte {
	return append(wire.AppendUvarint(b, id.Number), id.Hash[:]...)
}

// ReadID is the inverse of [ID.Append].
func ReadID(r *wire.Reader) ID { return ID{r.Uvarint(), ReadHash(r)} }

// Voter has a say in an epoch's successor.
type Voter struct {
	Name string
	// Writer is the one of that node's writers that the epoch knew. Any other may
	// have started from an old disk, so its votes are unsure.
	Writer clock.WriterID
}

// Seat is a name's position among voters, who are in rising order of name, or -1.
func Seat(voters []Voter, name string) int {
	seat, ok := slices.BinarySearchFunc(voters, name, func(v Voter, name string) int { return strings.Compare(v.Name, name) })
	if !ok {
		return -1
	}
	return seat
}

// SameSeats reports whether two lists name the same depots, whatever their writers.
func SameSeats(a, b []Voter) bool {
	return slices.EqualFunc(a, b, func(a, b Voter) bool { return a.Name == b.Name })
}

// AppendVoters adds a counted list of voters to b.
func AppendVoters(b []byte, voters []Voter) []byte {
	b = wire.AppendUvarint(b, uint64(len(voters)))
	for _, v := range voters {
		b = wire.AppendUint64(wire.AppendString(b, v.Name), uint64(v.Writer))
	}
	return b
}

// ReadVoters is the inverse of [AppendVoters]. Names must be in strictly
// rising order, because a voter is known by its position in the list.
func ReadVoters(r *wire.Reader) []Voter {
	voters := make([]Voter, r.Count(9))
	for i := range voters {
		voters[i] = Voter{r.Text(), clock.WriterID(r.Uint64())}
		if i > 0 && voters[i-1].Name >= voters[i].Name {
			r.Fail()
		}
	}
	return voters
}
