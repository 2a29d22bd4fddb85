// Package blob stores strings of bytes that never change, and are too long for memory.
//
// A blob is written and read as a stream of blocks, each with a checksum. Package keep decides which
// blobs a disk should have. docs/formats/files.md gives the bytes.
package blob

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

const (
	// MaxBytes bounds a blob, and MaxNameBytes its name.
	MaxBytes, MaxNameBytes = 1 << 30, 2048

	version = 1
	// Every block but the last has blockBytes of the blob. The last has fewer, so a file that is cut short always shows it.
	blockBytes, sumBytes = 16 << 10, 4
	storedBytes          = blockBytes + sumBytes
)

// Blob is what the swarm says of some bytes.
type Blob struct {
	// Name is never used for other bytes, nor again once the blob has been erased.
	Name string
	// Origin is the site that had it first.
	Origin string
	Size   int64
	SHA256 [sha256.Size]byte
	// Born is the change that named it. A node that has this change, and does not find the name, knows that it has been erased.
	Born clock.Dot
}

// ID stands for a name on the disk.
type ID [16]byte

// IDOf is the first half of a name's SHA-256.
func IDOf(name string) ID {
	sum := sha256.Sum256([]byte(name))
	return ID(sum[:16])
}

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Compare orders ids.
func (id ID) Compare(other ID) int { return slices.Compare(id[:], other[:]) }

func headOf(name string) []byte {
	head := append(binary.LittleEndian.AppendUint16([]byte{version}, uint16(len(name))), name...)
	return binary.LittleEndian.AppendUint32(head, vfs.Checksum(head))
}

// nameIn reads a file's head.
func nameIn(f vfs.File, id ID) (string, error) {
	b := make([]byte, 3+MaxNameBytes+sumBytes)
	_, err := f.ReadAt(b[:3], 0)
	end := 3 + min(int(binary.LittleEndian.Uint16(b[1:])), MaxNameBytes)
	if err == nil {
		_, err = f.ReadAt(b[:end+sumBytes], 0)
	}
	switch name := string(b[3:end]); {
	case err != nil:
		return "", asDamage(err)
	case vfs.Checksum(b[:end]) != binary.LittleEndian.Uint32(b[end:]) || IDOf(name) != id:
		return "", fmt.Errorf("its name is %w", vfs.ErrDamaged)
	case b[0] != version:
		return "", vfs.ErrVersion
	default:
		return name, nil
	}
}

// sumOf also covers whose block it is, and where it belongs.
func sumOf(id ID, index int64, block []byte) uint32 {
	return vfs.Checksum(block) ^ binary.LittleEndian.Uint32(id[:]) ^ uint32(index)
}
