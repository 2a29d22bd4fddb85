package cli

import (
	"errors"
	"strconv"
	"strings"
)

// linkRate is a flag for a link's speed. It is written in bits a second, as
// links are sold, and held in bytes a second. Zero means unknown.
type linkRate int64

func (r *linkRate) Type() string { return "rate" }

func (r *linkRate) String() string {
	if *r == 0 {
		return "0"
	}
	return strconv.FormatFloat(float64(*r)*8/1e6, 'f', -1, 64) + "Mbit"
}

func (r *linkRate) Set(text string) error {
	if text == "0" {
		*r = 0
		return nil
	}
	for unit, bits := range map[string]float64{"kbit": 1e3, "mbit": 1e6, "gbit": 1e9} {
		number, ok := strings.CutSuffix(strings.TrimSuffix(strings.ToLower(text), "/s"), unit)
		n, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
		if ok && err == nil && n*bits >= 1e3 && n*bits <= 1e13 {
			*r = linkRate(n * bits / 8)
			return nil
		}
	}
	return errors.New("want a rate such as 512kbit, 15Mbit or 1Gbit")
}
