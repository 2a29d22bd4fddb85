package bench

import (
	"errors"
	"os"
)

// SetAsideCPU holds this process to all but one of its processors, and returns that one.
func SetAsideCPU() (int, error) {
	allowed, err := allowedCPUs()
	if err != nil {
		return 0, err
	}
	last := len(allowed) - 1
	if last < 1 {
		return 0, errors.New("a node and its load need a processor each")
	}
	return allowed[last], keepTo(os.Getpid(), allowed[:last])
}
