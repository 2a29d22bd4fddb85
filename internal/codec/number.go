package codec

import "strings"

// Values must come back byte for byte. So this parser accepts only the one
// spelling that the decoder will give, and any other travels as text.

// maxIntegerDigits always fit an int64.
const maxIntegerDigits = 18

func parseInteger(value string) (n int64, ok bool) {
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
