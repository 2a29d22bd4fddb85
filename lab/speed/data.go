package speed

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/lab/workload"
)

const docsPerDepot = 5000

// data is the documents of the freight workload, in a file, and what it takes to know the right answers about them.
type data struct {
	file  string
	bytes int64
	docs  []doc // in key order
}

type doc struct {
	key, status, slot, bill string
	weight                  int64
}

func makeData(file string, seed uint64, docs int) (*data, error) {
	if docs <= 0 || docs%docsPerDepot != 0 {
		return nil, fmt.Errorf("the number of documents must be a multiple of %d", docsPerDepot)
	}
	w, err := workload.New(workload.Spec{Name: "freight", Seed: seed, Depots: docs / docsPerDepot, Docs: docsPerDepot, Rate: workload.FullRate})
	if err != nil {
		return nil, err
	}
	out, err := os.Create(file)
	if err != nil {
		return nil, err
	}
	d := &data{file: file}
	d.bytes, err = w.WriteTo(out)
	if err := errors.Join(err, out.Sync(), out.Close()); err != nil {
		return nil, err
	}
	return d, d.each(func(key string, text gjson.Result) {
		field := func(name string) string { return strings.Clone(text.Get(name).Str) }
		d.docs = append(d.docs, doc{strings.Clone(key), field("status"), field("slot"), field("bill"), text.Get("weight").Int()})
	})
}

func (d *data) each(visit func(key string, doc gjson.Result)) error {
	in, err := os.Open(d.file)
	if err != nil {
		return err
	}
	defer in.Close()
	lines := bufio.NewScanner(in)
	for lines.Scan() {
		line := gjson.ParseBytes(lines.Bytes())
		visit(line.Get("key").Str, line.Get("doc"))
	}
	return lines.Err()
}

// asTable writes a file of keys and documents with a tab between them, as databases import them. The caller must remove it.
func (d *data) asTable() (string, error) {
	file, err := os.Create(d.file + ".tsv")
	if err != nil {
		return "", err
	}
	out := bufio.NewWriter(file)
	err = d.each(func(key string, doc gjson.Result) { fmt.Fprintf(out, "%s\t%s\n", key, doc.Raw) })
	return file.Name(), errors.Join(err, out.Flush(), file.Sync(), file.Close())
}

// popular picks a document by Zipf's law, with an exponent of 0.99. The popular ones lie far apart.
func (d *data) popular() *doc {
	n := len(d.docs)
	rank := int(math.Pow((math.Pow(float64(n+1), 0.01)-1)*rand.Float64()+1, 100)) - 1
	return &d.docs[min(rank, n-1)*1_000_003%n]
}

// The right answers are lines of text.

func (d *data) keysWithSlot(slot string) (keys string) {
	for _, doc := range d.docs {
		if doc.slot == slot {
			keys += doc.key + "\n"
		}
	}
	return keys
}

func (d *data) weightsByStatus() (lines string) {
	counts, sums := map[string]int{}, map[string]int64{}
	for _, doc := range d.docs {
		counts[doc.status]++
		sums[doc.status] += doc.weight
	}
	for _, status := range slices.Sorted(maps.Keys(counts)) {
		lines += fmt.Sprintf("%s %d %d\n", status, counts[status], sums[status])
	}
	return lines
}

func (d *data) lightest(status string, count int) (keys string) {
	found := slices.DeleteFunc(slices.Clone(d.docs), func(doc doc) bool { return doc.status != status })
	slices.SortStableFunc(found, func(a, b doc) int { return cmp.Compare(a.weight, b.weight) })
	for _, doc := range found[:count] {
		keys += doc.key + "\n"
	}
	return keys
}

// counter is a writer that only counts bytes, and how often a text comes.
type counter struct {
	text         string
	bytes, found int64
	tail         []byte // in which the text may have begun
}

func (c *counter) Write(b []byte) (int, error) {
	c.bytes += int64(len(b))
	c.tail = append(c.tail, b...)
	c.found += int64(bytes.Count(c.tail, []byte(c.text)))
	c.tail = append(c.tail[:0], c.tail[max(0, len(c.tail)-len(c.text)+1):]...)
	return len(b), nil
}
