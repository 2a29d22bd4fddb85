package vfs

import (
	"errors"
	"io/fs"
)

// Pair names the two copies of a file that nothing else could replace.
//
// Its methods suit a small file of which either copy will do. The logs, the superblock, snapshots and
// segments need more than that, and have rules of their own: see journal/341-two-copies-of-a-file.md.
type Pair [2]string

// Save is [Save] for each copy. It tries the second even if the first fails.
func (p Pair) Save(fsys FS, version byte, body []byte) error {
	return errors.Join(Save(fsys, p[0], version, body), Save(fsys, p[1], version, body))
}

// Load gives decode the body of each sound copy, until it accepts one.
// The error is [fs.ErrNotExist] only if both are missing, so that damage never passes for a file that was never saved.
func (p Pair) Load(fsys FS, version byte, decode func(body []byte) error) error {
	failure := fs.ErrNotExist
	for _, name := range p {
		body, err := Load(fsys, name, version)
		if err == nil {
			err = decode(body)
		}
		if err == nil {
			return nil
		} else if !errors.Is(err, fs.ErrNotExist) {
			failure = err
		}
	}
	return failure
}

// Check reads both copies, since one that is bad must be found while the other is not.
// It returns the last [ErrDamaged] as damage, and stops at any other error.
func (p Pair) Check(read func(name string) error) (damage, err error) {
	for _, name := range p {
		if err := read(name); errors.Is(err, ErrDamaged) {
			damage = err
		} else if err != nil {
			return damage, err
		}
	}
	return damage, nil
}

// Inspect fails unless both copies are sound, or neither was ever saved.
func (p Pair) Inspect(fsys FS, version byte) error {
	_, first := Load(fsys, p[0], version)
	_, second := Load(fsys, p[1], version)
	if errors.Is(first, fs.ErrNotExist) && errors.Is(second, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(AsDamage(first), AsDamage(second))
}

// Inspect is [Pair.Inspect] for a small file that is kept once.
func Inspect(fsys FS, name string, version byte) error {
	if _, err := Load(fsys, name, version); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
