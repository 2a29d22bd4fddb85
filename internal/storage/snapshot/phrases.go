package snapshot

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// Phrases are pieces of documents, so they must not outlive them. They are learnt from an epoch's *sample*: the first
// values, in key order, that documents were created with in that epoch. Every later fold takes that sample again, from
// what is left of those values, and empties the position of each phrase that it no longer has. In format 8 none ever goes.
//
// Other documents may have been stored with that phrase. See [dictionaries] for how those are still read.
const (
	// maxSampledBytes keeps large values from crowding the rest out of a sample.
	maxSampledBytes = 4 << 10
	// maxSamples bounds what every fold must read again.
	maxSamples = 4
	// anyEpoch stands for a sample of the values of all epochs. A converted snapshot has that one.
	anyEpoch = 0
)

// isSampled reports whether a document was created with its ith entry's value, and in this epoch.
func (d *document) isSampled(i int, number uint64) bool {
	e := &d.entries[i]
	return (d.ages[i].value == number || number == anyEpoch) && e.Kind == crdt.Value && e.Dot() == e.Incarnation
}

func appendSampled(sample []byte, value string) []byte {
	return wire.AppendString(sample, value[:min(len(value), maxSampledBytes)])
}

// learnAsItGoes is for an import, whose values would otherwise all be stored before there were phrases, and for format 8.
// It looks at what the fold keeps: what it was given may differ from node to node in values since replaced.
func (f *folder) learnAsItGoes(d *document) {
	if len(f.sample) >= f.layout.SampleBytes {
		return
	}
	for i := 0; i < len(d.entries) && len(f.sample) < f.layout.SampleBytes; i++ {
		if d.isSampled(i, f.child.Number) && d.entries[i].ValuePointer == 0 {
			f.sample = appendSampled(f.sample, d.entries[i].Value)
		}
	}
	if len(f.sample) < f.layout.SampleBytes {
		return
	}
	list, err := column.ExtendPhrases(f.pace.ctx, f.parent.Phrases, column.StringOf(f.sample))
	if err != nil {
		f.fail(err)
		return
	}
	f.child.Phrases, f.dictionaries = list, dictionaries{current: column.NewPhrases(list)}
	if len(list) > 0 && f.child.forgets() {
		f.child.Samples = []uint64{f.child.Number}
	}
}

// countCreated tells [renewPhrases] whether the epoch has a sample that is worth looking for.
func (f *folder) countCreated(d *document) {
	for i := range d.entries {
		if d.isSampled(i, f.child.Number) {
			f.createdBytes += 1 + min(len(d.entries[i].Value), maxSampledBytes)
		}
	}
}

// takeSample reads an epoch's sample from a snapshot's blocks.
func takeSample(r *reader, m *Manifest, blocks []block, number uint64) (string, error) {
	s := scanner{reader: r, manifest: m, blocks: blocks}
	var d document
	var sample []byte
	for len(sample) < m.Layout.SampleBytes {
		if b := s.untouched(); b != nil && b.stamp < number {
			s.skipBlocks(1)
			continue
		}
		if !s.peek() {
			break
		}
		if d.reset(""); s.rec.stamp >= number && !s.decode(&d) {
			break
		}
		for i := 0; i < len(d.entries) && len(sample) < m.Layout.SampleBytes; i++ {
			if !d.isSampled(i, number) {
				continue
			}
			value := d.entries[i].Value
			if pointer := d.entries[i].ValuePointer; pointer != 0 {
				var err error
				if value, err = r.value(d.longValue(pointer)); err != nil {
					return "", err
				}
			}
			sample = appendSampled(sample, value)
		}
		s.pass()
	}
	return column.StringOf(sample), s.err
}

// renewPhrases is the last step of a fold, once m has all else. It takes away the phrases
// that are in no sample any more, and if the fold has created enough it may learn new ones.
func renewPhrases(r *reader, m *Manifest, createdBytes int, sampleOf func(number uint64) (string, error)) error {
	var numbers []uint64
	var samples []string
	for _, number := range m.Samples {
		sample, err := sampleOf(number)
		if err != nil {
			return err
		}
		if len(sample) >= m.Layout.SampleBytes/2 { // to find less, every fold would read all the records
			numbers, samples = append(numbers, number), append(samples, sample)
		}
	}
	m.Phrases, m.Samples = r.dictionaries.current.Within(samples), numbers
	if len(m.Phrases) == 0 {
		m.Samples = nil
	}
	if createdBytes < m.Layout.SampleBytes {
		return nil
	}

	sample, err := sampleOf(m.Number)
	if err != nil {
		return err
	}
	known, numbers := m.Phrases, m.Samples
	if len(numbers) == maxSamples || len(emptyAmong(known)) > len(known)/4 {
		known, numbers = nil, nil // it is better to start again
	}
	list, err := column.ExtendPhrases(r.pace.ctx, known, sample)
	if len(list) > len(known) {
		m.Phrases, m.Samples = list, append(slices.Clip(numbers), m.Number)
	}
	return err
}

// emptyAmong lists the positions whose phrases have gone.
func emptyAmong(phrases []string) (positions []int) {
	for i, phrase := range phrases {
		if phrase == "" {
			positions = append(positions, i)
		}
	}
	return positions
}
