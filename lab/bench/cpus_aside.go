package bench

import (
	"fmt"
	"os"
)

// SetAsideCPUs holds this process to all but so many of its processors, and returns those.
func SetAsideCPUs(count int) ([]int, error) {
	allowed, err := allowedCPUs()
	if err != nil {
		return nil, err
	}
	kept := len(allowed) - count
	if kept < 1 || count < 1 {
		return nil, fmt.Errorf("cannot set aside %d of %d processors: each node needs one, and so does the load", count, len(allowed))
	}
	return allowed[kept:], keepTo(os.Getpid(), allowed[:kept])
}
