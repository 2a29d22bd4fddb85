package importer

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// table reads CSV. Its header is the first line that has the key's columns, which also shows what separates them.
type table struct {
	Form
	separator rune
	columns   []column
	isHeading map[string]bool // in lower case
	rows      int             // that were records
	// endsInTotals says that the last of those looks like a row of totals.
	endsInTotals bool
}

type column struct {
	name          string
	isText, isKey bool
	// These are the latest cells of each kind. Text beside another kind is the sign of a row of totals, a postcode, a name or an error.
	number, boolean, other string
	sums
}

var errNotUTF8 = errors.New(`it must be UTF-8; in a spreadsheet, save it as "CSV UTF-8"`)

func (f Form) eachRow(text *bufio.Reader, yield func(Document) bool) error {
	t := table{Form: f}
	row := &io.LimitedReader{R: text, N: maxLineBytes}
	in, header, err := t.findHeader(bufio.NewReader(row))
	if err != nil {
		return err
	}
	body := &lineEnds{Reader: in}
	rows, last := t.reader(body), 0
	for {
		row.N = maxLineBytes
		cells, err := rows.Read()
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return BadLine(header+bad.StartLine, bad.Err)
		} else if err == io.EOF && t.endsInTotals {
			return BadLine(last, errTotals)
		} else if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		line, _ := rows.FieldPos(0)
		if isRowCount(cells) {
			continue
		}
		isUnended := body.stopsInALineAt(rows.InputOffset())
		d, err := t.document(cells)
		if d.Line = header + line; row.N == 0 {
			err = errTooLong
		} else if err == nil && d.Doc != nil {
			err = t.checkWhole(d, cells, isUnended)
		}
		if err != nil {
			return BadLine(d.Line, err)
		}
		if d.Doc == nil {
			continue
		}
		if last = d.Line; !yield(d) {
			return nil
		}
	}
}

func (t *table) reader(in io.Reader) *csv.Reader {
	rows := csv.NewReader(in)
	rows.Comma, rows.FieldsPerRecord, rows.TrimLeadingSpace = t.separator, -1, t.separator != '\t'
	return rows
}

func trimmed(cells []string) []string {
	for i := range cells {
		cells[i] = strings.TrimSpace(cells[i])
	}
	return cells
}

// swallowsRows reports that a row of several lines could as well be so many rows. Databases write tabs and bars with no quoting.
func (t *table) swallowsRows(cells []string) bool {
	if t.separator != '\t' && t.separator != '|' {
		return false
	}
	separator := string(t.separator)
	lines := strings.Split(strings.Join(cells, separator), "\n")
	return len(lines) > 1 && !slices.ContainsFunc(lines, func(line string) bool { return line != "" && strings.Count(line, separator) != len(t.columns)-1 })
}

// document has no Doc if the row is empty. An empty cell makes no field.
func (t *table) document(cells []string) (d Document, err error) {
	if t.swallowsRows(cells) {
		return d, errors.New("a quoted cell begins here that holds whole rows, so its quote marks may be meant as text; save the file as CSV, with commas")
	}
	if again, err := t.takeHeader(cells); again || err != nil {
		return d, err
	}
	fields, texts := map[string]any{}, map[string]string{}
	for i, cell := range trimmed(cells) {
		switch {
		case cell == "":
			continue
		case !utf8.ValidString(cell):
			return d, errNotUTF8
		case i >= len(t.columns) || t.columns[i].name == "":
			return d, fmt.Errorf("%.40q is in a column that has no name", cell)
		}
		c := &t.columns[i]
		texts[c.name] = cell
		if fields[c.name], err = t.value(c, cell); err != nil {
			return d, fmt.Errorf("%w, or keep the column as it is with --text %q", err, c.name)
		}
	}
	if len(fields) == 0 {
		return d, nil
	}
	if d.Key, err = t.keyOf(func(name string) string { return texts[name] }); err != nil {
		return d, err
	}
	if err := t.weigh(fields); err != nil {
		return d, err
	}
	var doc bytes.Buffer
	encoder := json.NewEncoder(&doc)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(fields); err != nil {
		return d, err
	}
	d.Doc = bytes.TrimSpace(doc.Bytes())
	return d, d.check()
}

// groupMarks may set thousands apart, whatever the decimal mark is.
const groupMarks = " '’\u00a0\u202f"

var (
	plainNumber = regexp.MustCompile(`^-?(0|[1-9]\d*)(\.\d+)?([eE][-+]?\d+)?$`)
	// spelt has the numbers as people write them, by their decimal mark.
	spelt = map[string]*regexp.Regexp{
		".": regexp.MustCompile(`^-?(0|[1-9]\d*|[1-9]\d{0,2}([,` + groupMarks + `]\d{3})+)(\.\d+)?([eE][-+]?\d+)?$`),
		",": regexp.MustCompile(`^-?(0|[1-9]\d*|[1-9]\d{0,2}([.` + groupMarks + `]\d{3})+)(,\d+)?([eE][-+]?\d+)?$`),
	}
)

// value makes a cell a number, true, false or text.
func (t *table) value(c *column, cell string) (any, error) {
	if c.isText {
		c.other = cell
		return cell, nil
	}
	var value any
	number, err := t.number(strings.Replace(cell, "\u2212", "-", 1)) // the minus sign of Nordic spreadsheets
	switch {
	case number != "":
		value, c.number = number, cell
	case strings.EqualFold(cell, "true"), strings.EqualFold(cell, "false"):
		value, c.boolean = strings.EqualFold(cell, "true"), cell
	default:
		value, c.other = cell, cell
	}
	switch {
	case err != nil:
		return nil, err
	case c.other != "" && c.number != "":
		return nil, fmt.Errorf("%q would be a number, and %.40q in the same column text; mend that", c.number, c.other)
	case c.other != "" && c.boolean != "":
		return nil, fmt.Errorf("%q would be true or false, and %.40q in the same column text; mend that", c.boolean, c.other)
	}
	return value, nil
}

// number is empty if the cell is not one.
func (t *table) number(cell string) (json.Number, error) {
	withPoint, withComma := spelt["."].MatchString(cell), spelt[","].MatchString(cell)
	switch {
	case !withPoint && !withComma:
		return "", nil
	// Unless commas set the cells apart, 1.234 is as likely a thousand as a fraction.
	case t.Decimal == "" && plainNumber.MatchString(cell) && !(t.separator != ',' && withComma && strings.Contains(cell, ".")):
		return json.Number(cell), nil
	case t.Decimal == "":
		return "", fmt.Errorf("%q may be a number; say how those are spelt, with --decimal '.' or ','", cell)
	case !spelt[t.Decimal].MatchString(cell):
		return "", fmt.Errorf("%q is not a number with the decimal mark %q; mend it", cell, t.Decimal)
	}
	return json.Number(strings.Map(func(r rune) rune {
		if string(r) == t.Decimal {
			return '.'
		} else if strings.ContainsRune(".,"+groupMarks, r) {
			return -1
		}
		return r
	}, cell)), nil
}
