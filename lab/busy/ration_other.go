//go:build !linux

package busy

import (
	"context"
	"errors"
)

func ration(context.Context, int, float64) error { return errors.ErrUnsupported }
