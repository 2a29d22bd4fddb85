package selector

import (
	"fmt"
	"math/big"
	"strconv"
	"strings"
)

// maxPlaces is how far from the point a digit that is added may lie. Every 64-bit float is within it.
const maxPlaces = 400

var errTooManyPlaces = fmt.Errorf("has a digit over %d places from the point, so it cannot be added exactly", maxPlaces)

// sum adds decimal numbers exactly. It is units × 10^-places.
type sum struct {
	units  big.Int
	places int64
}

// add takes a JSON number. It works in the scratch space.
func (s *sum) add(text string, scratch *big.Int) error {
	d := parseDecimal(text)
	if d.sign == 0 {
		return nil
	}
	places := int64(len(d.digits)) - d.exponent
	if d.exponent > maxPlaces || places > maxPlaces {
		return errTooManyPlaces
	}
	if n, err := strconv.ParseInt(d.digits, 10, 64); err == nil {
		scratch.SetInt64(n)
	} else {
		scratch.SetString(d.digits, 10)
	}
	if d.sign < 0 {
		scratch.Neg(scratch)
	}
	if places > s.places {
		shift(&s.units, places-s.places)
		s.places = places
	}
	s.units.Add(&s.units, shift(scratch, s.places-places))
	return nil
}

// powersOfTen has those that fit in a word.
var powersOfTen = func() (powers [19]*big.Int) {
	for i, power := 0, int64(1); i < len(powers); i, power = i+1, power*10 {
		powers[i] = big.NewInt(power)
	}
	return powers
}()

// shift multiplies a number by 10^places.
func shift(n *big.Int, places int64) *big.Int {
	const most = int64(len(powersOfTen) - 1)
	for ; places > 0; places -= most {
		n.Mul(n, powersOfTen[min(places, most)])
	}
	return n
}

// String has no exponent, and no zero that it does not need.
func (s *sum) String() string {
	digits, negative := strings.CutPrefix(s.units.String(), "-")
	digits = strings.Repeat("0", max(0, int(s.places)+1-len(digits))) + digits
	point := len(digits) - int(s.places)
	text := strings.TrimSuffix(digits[:point]+"."+strings.TrimRight(digits[point:], "0"), ".")
	if negative {
		return "-" + text
	}
	return text
}

// bytes is about the length of its text.
func (s *sum) bytes() int { return max(s.units.BitLen()/3, int(s.places)) }
