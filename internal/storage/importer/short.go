package importer

import (
	"fmt"
	"io"
	"regexp"
	"slices"
)

// Some spreadsheets leave out a row's last empty cells, so a short row may be a record. It is none if it is
// a lone cell, as a footer is, or if the file stops in it. As a document that would replace a whole one.

var rowCount = regexp.MustCompile(`^\(\d+ rows?( affected)?\)$`)

// isRowCount reports the line with which a database's shell ends a table.
func isRowCount(cells []string) bool { return len(cells) == 1 && rowCount.MatchString(cells[0]) }

// checkWhole refuses a row that is no whole record. isUnended says that the file stops in it.
func (t *table) checkWhole(d Document, cells []string, isUnended bool) error {
	lacking := t.columns[min(len(cells), len(t.columns)):]
	i := slices.IndexFunc(lacking, func(c column) bool { return c.name != "" })
	switch {
	case t.AllRows:
	case i >= 0 && (isUnended || len(cells) == 1):
		return fmt.Errorf("it ends before the column %q, so it is cut short or is no record; "+
			"mend or delete it, or if it is whole, give --all-rows", lacking[i].name)
	case isUnended && t.Unended != nil:
		t.Unended(d)
	}
	return nil
}

// lineEnds follows where the text that has been read stops.
type lineEnds struct {
	io.Reader
	read int64
	last byte
}

func (l *lineEnds) Read(b []byte) (int, error) {
	n, err := l.Reader.Read(b)
	if n > 0 {
		l.read, l.last = l.read+int64(n), b[n-1]
	}
	return n, err
}

func (l *lineEnds) stopsInALineAt(offset int64) bool { return offset == l.read && l.last != '\n' }
