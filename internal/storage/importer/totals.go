package importer

import (
	"encoding/json"
	"errors"
	"math"
	"regexp"
	"strings"
)

// A sheet's row of totals is no record. It is known by a number that is the sum of those above it, and by one more sign,
// since records add up by chance: a word such as "Total", or that it ends the file, and lacks a text that all other rows have.
// Sums of money are text, so a key that is only such a word is enough, beside an empty cell.

var (
	errTotals  = errors.New("it looks like a row of totals; delete it, or if it is a record, give --all-rows")
	totalsWord = regexp.MustCompile(`(?i)\b(sub|del|zwischen|gesamt)?(total[est]?|totaal|sum(m[ae])?|gesamt|insgesamt|i alt|razem)\b|итог|всего|合计|合計`)
)

// sums follows a column's numbers.
type sums struct {
	cells int // that were not empty
	sum   float64
}

// matches allows for cells that were rounded as they were saved.
func (s sums) matches(number float64) bool {
	return s.cells > 0 && number != 0 && math.Abs(number-s.sum) <= math.Abs(number)/100
}

// weigh adds a row to the sums. It refuses one that says that it has totals, and notes one that only looks so.
func (t *table) weigh(fields map[string]any) error {
	if t.AllRows {
		return nil
	}
	var numbers, matching int
	var worded, titled, sparse, gapped bool
	for i := range t.columns {
		c := &t.columns[i]
		switch value := fields[c.name].(type) {
		case nil:
			sparse = sparse || c.cells == t.rows && c.other != ""
			gapped = gapped || c.cells == t.rows && c.name != ""
			continue
		case string:
			worded = worded || c.isKey && totalsWord.MatchString(value)
			titled = titled || c.isKey && totalsWord.FindString(value) == strings.TrimSuffix(value, ":")
		case json.Number:
			number, _ := value.Float64() // one that is out of range matches nothing
			if numbers++; !c.isKey && c.matches(number) {
				matching++
			}
			c.sum += number
		}
		c.cells++
	}
	t.rows++
	t.endsInTotals = sparse && t.rows > 2 && matching > 0 && matching == numbers
	if worded && matching > 0 || titled && gapped {
		return errTotals
	}
	return nil
}
