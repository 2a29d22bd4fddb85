//go:build !linux

package bench

import (
	"errors"
	"syscall"
)

func processAttributes(bool) *syscall.SysProcAttr { return nil }

func (*Process) pause()  {}
func (*Process) resume() {}

func allowedCPUs() ([]int, error) { return nil, errors.ErrUnsupported }

func keepTo(int, []int) error { return errors.ErrUnsupported }
