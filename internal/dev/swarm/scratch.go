package swarm

import (
	"context"
	"errors"
	"fmt"
	"os"
)

// InScratch gives f a new folder under parent. It is deleted afterwards, unless
// f failed and the nodes' logs may say why.
func InScratch(ctx context.Context, parent string, f func(dir string) error) error {
	dir, err := os.MkdirTemp(parent, "tideline-")
	if err != nil {
		return err
	}
	if err = f(dir); err != nil && ctx.Err() == nil {
		if os.Remove(dir) == nil { // it was still empty
			return err
		}
		return fmt.Errorf("%w\nThe nodes' logs and data are kept in %s", err, dir)
	}
	return errors.Join(err, os.RemoveAll(dir))
}
