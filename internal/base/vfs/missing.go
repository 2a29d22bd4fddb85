package vfs

import (
	"errors"
	"fmt"
	"io/fs"
)

// MissingOrDamaged reports that a file is of no use, as opposed to an error that may pass.
func MissingOrDamaged(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged)
}

// AsDamage makes the absence of a file that should be there count as damage.
func AsDamage(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w, so the data folder is %w", err, ErrDamaged)
	}
	return err
}
