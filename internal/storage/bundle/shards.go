package bundle

import (
	"slices"
	"sort"
	"strings"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// Keys is those from one up to but not including another. The empty key stands for either end.
type Keys struct{ From, To string }

func (k Keys) endBefore(key string) bool { return k.To != "" && k.To <= key }

func (k Keys) has(key string) bool { return key >= k.From && !k.endBefore(key) }

// hasRecords reports whether any of them has [crdt.TxnPrefix].
func (k Keys) hasRecords() bool {
	return k.has(crdt.TxnPrefix) || strings.HasPrefix(k.From, crdt.TxnPrefix)
}

// Shards divides all keys. It lists, in rising order, the first key of each shard but the first.
type Shards []string

// Count is how many there are.
func (s Shards) Count() int { return len(s) + 1 }

// Keys is those of one shard.
func (s Shards) Keys(shard int) (k Keys) {
	if shard > 0 {
		k.From = s[shard-1]
	}
	if shard < len(s) {
		k.To = s[shard]
	}
	return k
}

// Of is the shard that has a key.
func (s Shards) Of(key string) int {
	return sort.Search(len(s), func(i int) bool { return s[i] > key })
}

// Offer describes a backlog, so that shards can be chosen before it is sealed.
type Offer struct {
	Rows int      // a transaction counts as many, since it must be judged
	Keys []string // a sample, in which each stands for as many rows
	// Exact says that a cut at one of those would part few of its batches, and so should not be moved.
	Exact bool
}

const txnRows, sampledKeys = 60, 16

// Weigh describes some runs.
func Weigh(runs []crdt.Span) (o Offer) {
	var keys []string
	var ties []int // how many bytes the keys of each batch have in common
	var reader crdt.ReachReader
	for _, run := range runs {
		for key, e := range rowsOf(run.Rows) {
			if crdt.IsRecord(key, e.Entry) {
				o.Rows += txnRows
				if batch := reader.Read(e.Entry).Keys; len(batch) > 1 {
					ties = append(ties, inCommon(slices.Min(batch), slices.Max(batch)))
				}
			} else {
				o.Rows, keys = o.Rows+1, append(keys, key)
			}
		}
	}
	if len(keys) == 0 {
		return o
	}
	// Depots that write alike would all pick the same quantiles, so each starts at a place of its own.
	step := (len(keys) + sampledKeys - 1) / sampledKeys
	for i := int(uint64(runs[0].Writer) % uint64(step)); i < len(keys); i += step {
		o.Keys = append(o.Keys, strings.Clone(keys[i]))
	}
	if len(ties) > sampledKeys {
		o.shorten(ties)
	}
	return o
}

func inCommon(a, b string) (bytes int) {
	for bytes < min(len(a), len(b)) && a[bytes] == b[bytes] {
		bytes++
	}
	return bytes
}

// shorten cuts the sample's keys down to what nearly every batch's have in common, if that still tells half of them apart.
// Keys that share so many bytes lie on one side of any such cut.
func (o *Offer) shorten(ties []int) {
	slices.Sort(ties)
	var short []string
	for _, key := range o.Keys {
		short = append(short, key[:min(len(key), ties[len(ties)/100])])
	}
	if distinct := slices.Compact(slices.Sorted(slices.Values(short))); 2*len(distinct) > len(short) {
		o.Keys, o.Exact = short, true
	}
}

// DivideEvenly makes at most n shards, with about as many of an epoch's ranges in each.
func DivideEvenly(parent *snapshot.Manifest, n int) (shards Shards) {
	n = min(n, len(parent.Ranges))
	for shard := 1; shard < n; shard++ {
		shards = append(shards, parent.Ranges[shard*len(parent.Ranges)/n-1].Last+"\x00")
	}
	return shards
}

// Divide makes at most n shards, with about as many of the offered rows in each. Where that
// costs little it ends them with the parent's ranges, since such shards usually join with no seam to mend.
func Divide(offers []Offer, parent *snapshot.Manifest, n int) (shards Shards) {
	type sample struct {
		key   string
		exact bool
		rows  int // its own, and then all up to it
	}
	var samples []sample
	for _, o := range offers {
		for _, key := range o.Keys {
			samples = append(samples, sample{key, o.Exact, max(o.Rows/len(o.Keys), 1)})
		}
	}
	slices.SortStableFunc(samples, func(a, b sample) int { return strings.Compare(a.key, b.key) })
	total := 0
	for i := range samples {
		total += samples[i].rows
		samples[i].rows = total
	}
	rowsBefore := func(key string) int {
		if i := sort.Search(len(samples), func(i int) bool { return samples[i].key >= key }); i > 0 {
			return samples[i-1].rows
		}
		return 0
	}
	ranges, previous := parent.Ranges, ""
	for shard := 1; shard < n && total > 0; shard++ {
		want := total * shard / n
		chosen := samples[sort.Search(len(samples), func(i int) bool { return samples[i].rows > want })]
		cut := chosen.key
		within, slack := sort.Search(len(ranges), func(i int) bool { return ranges[i].Last >= cut }), total/n/4
		for rng := max(within-1, 0); rng <= within && rng < len(ranges)-1 && !chosen.exact; rng++ {
			next := ranges[rng].Last + "\x00"
			if off := max(rowsBefore(next)-want, want-rowsBefore(next)); off <= slack {
				cut, slack = next, off
			}
		}
		if cut > previous {
			shards, previous = append(shards, cut), cut
		}
	}
	return shards
}
