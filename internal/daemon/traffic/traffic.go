// Package traffic keeps a node's bytes a day by purpose, for operators who pay for them.
//
// The transport counts from the start of the process. A [Meter] reads those counts now and
// then, adds what is new to the present day, and keeps the days in a small file in the data
// folder. Nothing else depends on that file. The format is in docs/formats/store.md.
package traffic

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/daemon/transport"
	"github.com/tidewater-freight/tideline/internal/protocol/allowance"
)

const (
	fileName    = "traffic"
	fileVersion = 1

	// sampleEvery is how old the figures can be.
	sampleEvery = 2 * time.Second
	// saveEvery is how much of the count a crash can lose.
	saveEvery = time.Minute
	// keptDays leaves room for some wrong dates beside the thirty that are reported.
	keptDays = 45
)

// The columns of a tally.
const (
	forSync = iota
	forCatchUp
	forVotes
	forMembership
	// onWire is all that the kernel counted. Overhead is what the other columns leave
	// of it. It is not stored as such, because a frame is counted when it is handed to
	// the kernel and on the wire only when it has left, so one sample's share can be negative.
	onWire
	columns
)

// tally is bytes in one direction.
type tally [columns]int64

// usage is bytes in both.
type usage struct{ sent, received tally }

// day is one day's usage. Days are numbered from 1970-01-01 UTC.
type day struct {
	number int64
	usage
}

// Meter is safe for concurrent use.
type Meter struct {
	disk  vfs.FS
	stats func() transport.Stats
	wall  func() time.Time
	log   *slog.Logger
	alarm api.Alarm

	mu      sync.Mutex
	days    []day // the most recently used last, so that a wrong date evicts only the stalest
	counted usage // the transport's totals at the last sample
}

// Open reads the days that earlier runs have counted. If they cannot be read it starts
// from nothing and raises an alarm, since no node should stay down for its statistics.
func Open(disk vfs.FS, stats func() transport.Stats, wall func() time.Time, log *slog.Logger) *Meter {
	m := &Meter{disk: disk, stats: stats, wall: wall, log: log}
	body, err := vfs.Load(disk, fileName, fileVersion)
	if err == nil {
		m.days, err = decode(body)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		m.alarm = api.Alarmf(api.AlarmDamageFound, "the count of past days' traffic could not be read, and starts again from zero. No data is affected, but check the disk: %v", err)
		log.Warn(m.alarm.Text)
	}
	return m
}

// Alarm is empty unless the file could not be read.
func (m *Meter) Alarm() api.Alarm { return m.alarm }

// Run counts until ctx ends, and then saves the count.
func (m *Meter) Run(ctx context.Context) {
	sampling := time.NewTicker(sampleEvery)
	defer sampling.Stop()
	saving := time.NewTicker(saveEvery)
	defer saving.Stop()
	for {
		select {
		case <-sampling.C:
			m.sample()
		case <-saving.C:
			m.save()
		case <-ctx.Done():
			m.sample()
			m.save()
			return
		}
	}
}

func dayNumber(t time.Time) int64 { return t.Unix() / (24 * 60 * 60) }

// sample adds to today what the transport has counted since the last sample.
func (m *Meter) sample() {
	m.mu.Lock()
	defer m.mu.Unlock()
	totals := usageOf(m.stats())
	today := day{number: dayNumber(m.wall())}
	i := slices.IndexFunc(m.days, func(d day) bool { return d.number == today.number })
	if i >= 0 {
		today = m.days[i]
		m.days = slices.Delete(m.days, i, i+1)
	}
	for c := range columns {
		today.sent[c] += totals.sent[c] - m.counted.sent[c]
		today.received[c] += totals.received[c] - m.counted.received[c]
	}
	m.counted = totals
	m.days = append(m.days, today)
	m.days = m.days[max(0, len(m.days)-keptDays):]
}

func usageOf(stats transport.Stats) usage {
	var u usage
	for topic := range stats.SentBytes {
		column := columnOf(host.Topic(topic))
		u.sent[column] += stats.SentBytes[topic]
		u.received[column] += stats.ReceivedBytes[topic]
	}
	for _, w := range stats.Wire {
		u.sent[onWire] += w.SentBytes + w.SentPackets*transport.PacketHeaderBytes
		u.received[onWire] += w.ReceivedBytes + w.ReceivedPackets*transport.PacketHeaderBytes
	}
	return u
}

func columnOf(topic host.Topic) int {
	switch topic {
	case host.TopicRelay, host.TopicCopies:
		return forSync
	case host.TopicRejoin, host.TopicHomecoming:
		return forCatchUp
	case host.TopicCompact:
		return forVotes
	}
	return forMembership
}

// Report gives the figures as of the last sample.
func (m *Meter) Report() api.Traffic {
	today := dayNumber(m.wall())
	m.mu.Lock()
	defer m.mu.Unlock()
	return api.Traffic{
		Today:      m.between(today, today),
		Yesterday:  m.between(today-1, today-1),
		Last30Days: m.between(today-29, today),
	}
}

// MonthBytes is all that has been sent and received, up to this moment, in the calendar month of a time.
func (m *Meter) MonthBytes(t time.Time) int64 {
	m.sample()
	start, end := allowance.MonthOf(t)
	m.mu.Lock()
	defer m.mu.Unlock()
	month := m.between(dayNumber(start), dayNumber(end)-1)
	return month.Sent.Total + month.Received.Total
}

// between adds up the days from first to last. It needs m.mu.
func (m *Meter) between(first, last int64) api.Usage {
	var sum usage
	for _, d := range m.days {
		if d.number < first || d.number > last {
			continue
		}
		for c := range columns {
			sum.sent[c] += d.sent[c]
			sum.received[c] += d.received[c]
		}
	}
	return api.Usage{Sent: sum.sent.report(), Received: sum.received.report()}
}

func (t tally) report() api.Bytes {
	inFrames := t[forSync] + t[forCatchUp] + t[forVotes] + t[forMembership]
	total := max(t[onWire], inFrames)
	return api.Bytes{
		Sync:       t[forSync],
		CatchUp:    t[forCatchUp],
		Votes:      t[forVotes],
		Membership: t[forMembership],
		Overhead:   total - inFrames,
		Total:      total,
	}
}

func (m *Meter) save() {
	m.mu.Lock()
	body := encode(m.days)
	m.mu.Unlock()
	if err := vfs.Save(m.disk, fileName, fileVersion, body); err != nil {
		m.log.Warn("could not save the count of traffic", "error", err)
	}
}

func encode(days []day) []byte {
	b := wire.AppendUvarint(nil, uint64(len(days)))
	for _, d := range days {
		b = wire.AppendVarint(b, d.number)
		for c := range columns {
			b = wire.AppendVarint(b, d.sent[c])
			b = wire.AppendVarint(b, d.received[c])
		}
	}
	return b
}

func decode(body []byte) ([]day, error) {
	r := wire.NewReader(string(body))
	days := make([]day, r.Count(1+2*columns))
	for i := range days {
		days[i].number = r.Varint()
		for c := range columns {
			days[i].sent[c] = r.Varint()
			days[i].received[c] = r.Varint()
		}
	}
	if err := r.Done(); err != nil {
		return nil, err
	}
	return days, nil
}
