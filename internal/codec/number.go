package codec

import "strings"

// maxIntegerDigits always fit an int64.
const maxIntegerDigits = 18

// ParseInteger accepts only the one spelling that a decoder will give, since values
// must come back byte for byte. Any other travels as text.
func ParseInteger(value string) (n int64, ok bool) {
	digits, negative := strings.CutPrefix(value, "-")
	if digits == "" || len(digits) > maxIntegerDigits || digits[0] == '0' && value != "0" {
		return 0, false
	}
	for i := range len(digits) {
		digit := digits[i] - '0'
		if digit > 9 {
			return 0, false
		}
		n = n*10 + int64(digit)
	}
	if negative {
		n = -n
	}
	return n, true
}
