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

// maxTitleLines may come before the header.
const maxTitleLines = 20

// table reads CSV. Its header is the first line that has the key's columns, which also shows what separates them.
type table struct {
	Form
	separator rune
	columns   []column
}

type column struct {
	name   string
	isText bool
	// number and other are the latest cells of each kind. To have both is the sign of a row of totals, a postcode or an error.
	number, other string
}

var errNotUTF8 = errors.New(`it must be UTF-8; in a spreadsheet, save it as "CSV UTF-8"`)

func (f Form) eachRow(text *bufio.Reader, yield func(Document) bool) error {
	t := table{Form: f}
	row := &io.LimitedReader{R: text, N: maxLineBytes}
	in := bufio.NewReader(row)
	header, err := t.findHeader(in)
	if err != nil {
		return err
	}
	rows := t.reader(in)
	for {
		row.N = maxLineBytes
		cells, err := rows.Read()
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return BadLine(header+bad.StartLine, bad.Err)
		} else if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		line, _ := rows.FieldPos(0)
		d, err := t.document(trimmed(cells))
		if d.Line = header + line; row.N == 0 {
			err = errTooLong
		}
		if err != nil {
			return BadLine(d.Line, err)
		}
		if d.Doc != nil && !yield(d) {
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

// findHeader returns its line.
func (t *table) findHeader(in *bufio.Reader) (int, error) {
	for line := 1; line <= maxTitleLines; line++ {
		text, err := in.ReadString('\n')
		if err != nil && err != io.EOF {
			return 0, err
		}
		if !utf8.ValidString(text) {
			return 0, BadLine(line, errNotUTF8)
		}
		for _, t.separator = range ",;\t|" {
			names, _ := t.reader(strings.NewReader(text)).Read() // a title need not be CSV
			if names = trimmed(names); !slices.ContainsFunc(t.keyFields(), func(name string) bool { return !slices.Contains(names, name) }) {
				if err := t.setColumns(names); err != nil {
					return 0, BadLine(line, err)
				}
				return line, nil
			}
		}
	}
	return 0, BadLine(1, fmt.Errorf("it is not JSON, nor CSV with the columns %q spelt just so in its first %d lines", t.keyFields(), maxTitleLines))
}

func (t *table) setColumns(names []string) error {
	for i, name := range names {
		if name != "" && slices.Contains(names[:i], name) {
			return fmt.Errorf("two columns are named %q", name)
		}
		if strings.Contains(name, "\r") {
			return errors.New("its lines end in a bare carriage return; save it again as CSV UTF-8")
		}
		t.columns = append(t.columns, column{name: name, isText: slices.Contains(t.Text, name)})
	}
	for _, name := range t.Text {
		if !slices.Contains(names, name) {
			return fmt.Errorf("--text: there is no column %q", name)
		}
	}
	return nil
}

// document has no Doc if the row is empty. An empty cell makes no field.
func (t *table) document(cells []string) (d Document, err error) {
	if slices.EqualFunc(cells, t.columns, func(cell string, c column) bool { return cell == c.name }) {
		return d, nil // the header, at the top of another page
	}
	fields, texts := map[string]any{}, map[string]string{}
	for i, cell := range cells {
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
	switch {
	case c.isText:
		return cell, nil
	case strings.EqualFold(cell, "true"), strings.EqualFold(cell, "false"):
		return strings.EqualFold(cell, "true"), nil
	}
	number, err := t.number(cell)
	if number != "" {
		c.number = cell
	} else {
		c.other = cell
	}
	switch {
	case err != nil:
		return nil, err
	case c.other != "" && c.number != "":
		return nil, fmt.Errorf("%q would be a number, and %.40q in the same column text; mend that", c.number, c.other)
	case number != "":
		return number, nil
	}
	return cell, nil
}

// number is empty if the cell is not one.
func (t *table) number(cell string) (json.Number, error) {
	withPoint, withComma := spelt["."].MatchString(cell), spelt[","].MatchString(cell)
	switch {
	case !withPoint && !withComma:
		return "", nil
	// Where cells are set apart by semicolons, 1.234 is as likely a thousand as a fraction.
	case t.Decimal == "" && plainNumber.MatchString(cell) && !(t.separator == ';' && withComma && strings.Contains(cell, ".")):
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
