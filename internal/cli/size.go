package cli

import (
	"errors"
	"strconv"
	"strings"

	"github.com/tidewater-freight/tideline/internal/daemon/memory"
)

// memorySize is a flag for a node's memory budget. Zero means that it is sized from the machine.
type memorySize memory.Budget

func (s *memorySize) Type() string { return "size" }

func (s *memorySize) String() string {
	if *s == 0 {
		return "0"
	}
	return strconv.FormatInt(int64(*s)>>20, 10) + "MiB"
}

func (s *memorySize) Set(text string) error {
	if text == "0" {
		*s = 0
		return nil
	}
	for unit, bytes := range map[string]float64{"mib": 1 << 20, "gib": 1 << 30} {
		number, ok := strings.CutSuffix(strings.ToLower(text), unit)
		n, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
		if ok && err == nil && n*bytes >= float64(memory.Least) && n*bytes <= 1<<50 {
			*s = memorySize(n * bytes)
			return nil
		}
	}
	return errors.New("want a size such as 512MiB or 2GiB, and at least 192MiB")
}
