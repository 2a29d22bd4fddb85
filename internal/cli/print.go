package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/quickjson"
)

const (
	// tableRows is how many rows are aligned together, so that a long list streams.
	tableRows = 1000
	// cellRunes is where a value is cut short in a table.
	cellRunes = 100
)

func printJSON(w io.Writer, v any) error {
	enc := json.NewEncoder(w)
	enc.SetEscapeHTML(false)
	return enc.Encode(v)
}

// printBulk is printJSON for what is mostly documents.
func printBulk(w io.Writer, v any) error {
	text, err := quickjson.Marshal(v)
	if err == nil {
		_, err = w.Write(append(text, '\n'))
	}
	return err
}

// result prints v for a script, or a line of text for a person.
func (c *call) result(v any, format string, args ...any) error {
	if c.json {
		return printJSON(c.stdout, v)
	}
	_, err := fmt.Fprintf(c.stdout, format+"\n", args...)
	return err
}

// printList prints items as JSON lines or as a table, under tab-separated headings.
func printList[T any](c *call, items iter.Seq2[T, error], headings string, row func(T) []string) (err error) {
	out := bufio.NewWriter(c.stdout)
	table := newTable(out)
	defer func() { err = errors.Join(err, table.Flush(), out.Flush()) }()
	count := 0
	for item, err := range items {
		switch {
		case err != nil:
		case c.json:
			err = printJSON(out, item)
		default:
			if count == 0 {
				fmt.Fprintln(table, headings)
			}
			printRow(table, row(item)...)
			if count++; count%tableRows == 0 {
				err = table.Flush()
			}
		}
		if err != nil {
			return err
		}
	}
	if count == 0 {
		c.notef("None.")
	}
	return nil
}

// listed turns the result of a call into what printList takes.
func listed[T any](items []T, err error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		if err != nil {
			yield(*new(T), err)
			return
		}
		for _, item := range items {
			if !yield(item, nil) {
				return
			}
		}
	}
}

func newTable(w io.Writer) *tabwriter.Writer { return tabwriter.NewWriter(w, 0, 0, 2, ' ', 0) }

func printRow(table io.Writer, cells ...string) {
	for i, cell := range cells {
		cells[i] = printable(cell)
	}
	fmt.Fprintln(table, strings.Join(cells, "\t"))
}

// printable quotes text that would break a table or command a terminal.
func printable(text string) string {
	if strings.ContainsFunc(text, unicode.IsControl) {
		return strconv.Quote(text)
	}
	return text
}

func brief(value []byte) string {
	if short := fmt.Sprintf("%.*s", cellRunes, value); len(short) < len(value) {
		return short + "…"
	}
	return string(value)
}

func epochName(e api.Epoch) string { return fmt.Sprintf("%d (%.12s)", e.Number, e.Hash) }

func yesNo(b bool) string {
	if b {
		return "yes"
	}
	return "no"
}

func seconds(s float64) string {
	d := time.Duration(s * float64(time.Second))
	if d < time.Minute {
		return d.Round(100 * time.Millisecond).String()
	}
	return d.Round(time.Second).String()
}

func timestamp(t time.Time) string { return t.UTC().Format(time.RFC3339) }
