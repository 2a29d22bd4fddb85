package importer

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// maxTitleLines may come before the end of the header.
const maxTitleLines = 20

// findHeader returns the text that follows it, and how many lines come before that.
func (t *table) findHeader(in *bufio.Reader) (rest io.Reader, lines int, err error) {
	top := make([]string, maxTitleLines)
	for i := range top {
		if top[i], err = in.ReadString('\n'); err != nil && err != io.EOF {
			return nil, 0, err
		}
	}
	for i, line := range top {
		if !utf8.ValidString(line) {
			return nil, 0, BadLine(i+1, errNotUTF8)
		}
		if strings.TrimSpace(line) == "" {
			continue
		}
		text := strings.Join(top[i:], "") // a heading may go on in the next line
		for _, t.separator = range ",;\t|" {
			rows := t.reader(strings.NewReader(text))
			cells, err := rows.Read() // a title need not be CSV
			names := headings(cells)
			if slices.ContainsFunc(t.keyFields(), func(name string) bool { return !slices.Contains(names, name) }) {
				continue
			}
			if err = errors.Join(errors.Unwrap(err), t.setColumns(names)); err != nil {
				return nil, 0, BadLine(i+1, err)
			}
			header, after := text[:rows.InputOffset()], text[rows.InputOffset():]
			return io.MultiReader(strings.NewReader(after), in), i + strings.Count(header, "\n"), nil
		}
	}
	return nil, 0, BadLine(1, fmt.Errorf("it is not JSON, nor CSV with the columns %q spelt just so in its first %d lines", t.keyFields(), maxTitleLines))
}

// headings puts each on one line. A file that has been joined to another may still begin with its byte order mark.
func headings(cells []string) []string {
	names := make([]string, len(cells))
	for i, cell := range cells {
		if names[i] = strings.TrimSpace(strings.TrimPrefix(cell, "\ufeff")); strings.Contains(cell, "\n") {
			names[i] = strings.Join(strings.Fields(names[i]), " ")
		}
	}
	return names
}

func (t *table) setColumns(names []string) error {
	t.isHeading = map[string]bool{}
	for i, name := range names {
		t.isHeading[strings.ToLower(name)] = name != ""
		switch {
		case name != "" && slices.Contains(names[:i], name):
			return fmt.Errorf("two columns are named %q", name)
		case strings.Contains(name, "\r"):
			return errors.New("its lines end in a bare carriage return; save it again as CSV UTF-8")
		case !utf8.ValidString(name):
			return errNotUTF8
		}
		t.columns = append(t.columns, column{name: name, isText: slices.Contains(t.Text, name), isKey: slices.Contains(t.keyFields(), name)})
	}
	for _, name := range t.Text {
		if !slices.Contains(names, name) {
			return fmt.Errorf("--text: there is no column %q", name)
		}
	}
	return nil
}

// takeHeader reports whether a row is the header again, at the top of another page or of a joined file. The rows below follow its order.
func (t *table) takeHeader(cells []string) (bool, error) {
	names := headings(cells)
	hasKeys, headsKeys := true, true
	for i, c := range t.columns {
		if !c.isKey {
			continue
		}
		at := slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(name, c.name) })
		if at < 0 {
			hasKeys, headsKeys = false, false
			break
		}
		if at == i {
			headsKeys = headsKeys && !t.isOneMoreCode(names, i)
		} else { // another column may well hold that word, so the key's own cell must look like a heading too
			headsKeys = headsKeys && (i >= len(names) || initial(names[i]) == initial(c.name) && initial(c.name) != initial(c.other) && t.rows > 0)
		}
	}
	if !hasKeys && !slices.ContainsFunc(names, func(name string) bool { return t.isHeading[strings.ToLower(name)] }) {
		return false, nil // as for nearly every row
	}
	reordered, exact, alike, filled := make([]column, len(names)), map[string]bool{}, 0, 0
	for i, name := range names {
		if name == "" {
			continue
		}
		filled++
		for _, c := range t.columns {
			if name == c.name {
				reordered[i], exact[name] = c, true
			}
			if strings.EqualFold(name, c.name) {
				alike++
			}
		}
	}
	switch {
	case hasKeys && len(exact) == filled && filled >= min(2, len(t.columns)):
		t.columns = reordered
		return true, nil
	case !t.AllRows && (headsKeys || alike > max(1, filled/2)):
		return false, errors.New("it looks like a second header, with other columns than the first; import each table by itself, or if it is a record, give --all-rows")
	}
	return false, nil
}

// isOneMoreCode reports that a row is a record although its key is the column's heading, as "id" is for Indonesian.
// The key must be spelt like the one above it, and no other cell like its heading.
func (t *table) isOneMoreCode(cells []string, key int) bool {
	for i, cell := range cells {
		if cell != "" && (i >= len(t.columns) || !t.columns[i].isKey && initial(cell) == initial(t.columns[i].name)) {
			return false
		}
	}
	return t.rows == 0 || strings.Map(classOf, cells[key]) == strings.Map(classOf, t.columns[key].other)
}

func initial(cell string) rune {
	first, _ := utf8.DecodeRuneInString(cell)
	return classOf(first)
}

func classOf(r rune) rune {
	switch {
	case unicode.IsUpper(r):
		return 'A'
	case unicode.IsLetter(r):
		return 'a'
	}
	return '0'
}
