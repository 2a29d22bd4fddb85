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
		if n, ok := parseSize(text, unit, bytes); ok && n >= float64(memory.Least) {
			*s = memorySize(n)
			return nil
		}
	}
	return errors.New("want a size such as 512MiB or 2GiB, and at least 192MiB")
}

// parseSize reads a number of bytes, if it is given in a unit.
func parseSize(text, unit string, unitBytes float64) (bytes float64, ok bool) {
	number, ok := strings.CutSuffix(strings.ToLower(text), unit)
	n, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	return n * unitBytes, ok && err == nil && n*unitBytes <= 1<<50
}
