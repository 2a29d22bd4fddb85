package importer

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// Form says how to read a file that is not of {"key", "doc"}. The zero Form reads one that is.
type Form struct {
	// Key makes each record a document, and gives its key: manifest/{id} has the record's field id in it.
	Key string
	// These two are for CSV. Decimal is the mark that numbers have, "." or ",", if the user has said. Text names columns that have no numbers.
	Decimal string
	Text    []string
	// AllRows takes rows of CSV for records even if they look like totals, or like the header of another table.
	AllRows bool
	// Unended, if set, is told of a last row that has every column and no line end. Nothing shows whether its last cell is whole.
	Unended func(Document)
}

var keyField = regexp.MustCompile(`\{[^{}]+\}`)

// Check refuses a form that can read nothing.
func (f Form) Check() error {
	switch {
	case f.Key == "" && (f.Decimal != "" || f.Text != nil || f.AllRows):
		return errors.New("--all-rows, --decimal and --text are for CSV, which needs --key")
	case f.Key != "" && !keyField.MatchString(f.Key):
		return errors.New("--key must name a field in braces, as in 'manifest/{id}'")
	case f.Decimal != "" && f.Decimal != "." && f.Decimal != ",":
		return errors.New("--decimal is . or ,")
	}
	return nil
}

func (f Form) keyFields() (names []string) {
	for _, name := range keyField.FindAllString(f.Key, -1) {
		names = append(names, strings.Trim(name, "{}"))
	}
	return names
}

func (f Form) keyOf(field func(name string) string) (key string, err error) {
	key = keyField.ReplaceAllStringFunc(f.Key, func(name string) string {
		text := field(strings.Trim(name, "{}"))
		if text == "" {
			err = fmt.Errorf("it has no text or number for the key's %s", name)
		}
		return text
	})
	return key, err
}

// keyOfJSON takes a record that is known to be an object.
func (f Form) keyOfJSON(record json.RawMessage) (string, error) {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(record, &fields); err != nil {
		return "", err
	}
	return f.keyOf(func(name string) string {
		var text string
		var number json.Number
		if json.Unmarshal(fields[name], &text) != nil && json.Unmarshal(fields[name], &number) == nil {
			return number.String()
		}
		return text
	})
}
