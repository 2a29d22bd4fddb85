//go:build !unix

package busy

import (
	"context"
	"errors"
)

func withhold(context.Context, int, float64) error { return errors.ErrUnsupported }
