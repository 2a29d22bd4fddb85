package fleet

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// The kinds of frame. They share a topic with package catchup, and need [host.Version12].
const (
	frameReport = 96 + iota
	frameSummary
	frameNews
)

// Owns reports whether a frame is this package's.
func Owns(f host.Frame) bool {
	return f.Topic == host.TopicJoin && len(f.Body) > 0 && frameReport <= f.Body[0] && f.Body[0] <= frameNews
}

// summary is [table.sums]. It asks for the rows of each bucket that differs, and for all later ones.
type summary []uint32

// news is some rows. isAll says that the sender owes no others that the summary asked for.
type news struct {
	isAll bool
	rows  []*row
}

type frame interface{ encode() []byte }

func send(h host.Host, link host.Link, f frame) {
	h.Send(link, host.Frame{Topic: host.TopicJoin, Body: f.encode()})
}

func (r Report) encode() []byte { return r.appendTo([]byte{frameReport}) }

func (s summary) encode() []byte {
	b := wire.AppendUvarint([]byte{frameSummary}, uint64(len(s)))
	for _, sum := range s {
		b = binary.LittleEndian.AppendUint32(b, sum)
	}
	return b
}

func (n news) encode() []byte { return appendRows(wire.AppendBool([]byte{frameNews}, n.isAll), n.rows) }

func decode(body []byte) (f frame, err error) {
	r := wire.NewReader(string(body))
	switch r.Byte() {
	case frameReport:
		f = readReport(r)
	case frameSummary:
		s := make(summary, r.Count(4))
		for i := range s {
			s[i] = binary.LittleEndian.Uint32([]byte(r.Fixed(4)))
		}
		if f = s; len(s) == 0 {
			r.Fail()
		}
	case frameNews:
		f = news{r.Bool(), readRows(r)}
	default:
		r.Fail()
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("read word of the fleet: %w", err)
	}
	return f, nil
}

// A state and a stage are sent as their places here, so these lists may only grow.
var (
	states = []string{"", api.StateCurrent, api.StatePaced, api.StateRejoining, api.StateJoining, api.StateOffline}
	stages = []api.Stage{
		"", api.StageLevel, api.StageOffline, api.StageSpending, api.StageListening, api.StageSearching, api.StageFetching, api.StageRebuilding,
		api.StageSwapping, api.StageOffered, api.StageFolding, api.StagePreparing, api.StageSifting, api.StageTrading,
	}
)

// These keep every row short, and every sum and time in range.
const (
	maxNumber, maxBytes = 1 << 36, 1 << 56
	maxLeft             = 1000 * time.Hour
	maxAlarmsBytes      = 1024
	leastRowBytes       = 16
)

func (r Report) appendTo(b []byte) []byte {
	filesAndHome := min(r.UnsentFiles, maxNumber) << 1 // so that a site with no files pays nothing for them
	if r.IsHome {
		filesAndHome++
	}
	b = wire.AppendUvarint(append(b, byte(max(slices.Index(states, r.State), 0)), byte(max(slices.Index(stages, r.Stage), 0))), filesAndHome)
	b = wire.AppendUvarint(wire.AppendUvarint(b, r.Unsent), uint64((min(r.Left, maxLeft)+time.Second-1)/time.Second))
	for _, bytes := range []int64{r.MonthBytes, r.ForecastBytes, r.BudgetBytes} {
		b = wire.AppendUvarint(b, uint64(min(max(bytes, 0), maxBytes)))
	}
	return wire.AppendString(b, r.Alarms)
}

func readReport(r *wire.Reader) Report {
	state, stage, filesAndHome := readOneOf(r, states), readOneOf(r, stages), readUpTo(r, 2*maxNumber+1)
	report := Report{
		State: state, Stage: stage, IsHome: filesAndHome&1 != 0, UnsentFiles: uint64(filesAndHome >> 1), Unsent: r.Uvarint(),
		Left:       time.Duration(readUpTo(r, int64(maxLeft/time.Second))) * time.Second,
		MonthBytes: readUpTo(r, maxBytes), ForecastBytes: readUpTo(r, maxBytes), BudgetBytes: readUpTo(r, maxBytes), Alarms: strings.Clone(r.Text()),
	}
	if len(report.Alarms) > maxAlarmsBytes {
		r.Fail()
	}
	return report
}

func readOneOf[T any](r *wire.Reader, all []T) T { return all[readUpTo(r, int64(len(all)-1))] }

func readUpTo(r *wire.Reader, most int64) int64 {
	n := r.Uvarint()
	if n > uint64(most) {
		r.Fail()
		return 0
	}
	return int64(n)
}

func readNumber(r *wire.Reader) int64 { return readUpTo(r, 2*maxNumber) }

// readStep reads a time as its distance from another.
func readStep(r *wire.Reader, from second) second {
	s := from + second(r.Varint())
	if s < 0 || s > 2*maxNumber {
		r.Fail()
	}
	return s
}

// appendRows spells each name as a change to the one before, and each upstream only once.
func appendRows(b []byte, rows []*row) []byte {
	b = wire.AppendUvarint(b, uint64(len(rows)))
	before, upstreams := new(row), map[string]int{"": 0}
	for _, r := range rows {
		shared := 0
		for shared < min(len(r.name), len(before.name)) && r.name[shared] == before.name[shared] {
			shared++
		}
		b = wire.AppendString(wire.AppendUvarint(b, uint64(shared)), r.name[shared:])
		if place, known := upstreams[r.upstream]; known {
			b = wire.AppendUvarint(b, uint64(place))
		} else {
			b = wire.AppendString(wire.AppendUvarint(b, uint64(len(upstreams))), r.upstream)
			upstreams[r.upstream] = len(upstreams)
		}
		b, before = r.appendFacts(b, before.version), r
	}
	return b
}

func (r *row) appendFacts(b []byte, versionBefore second) []byte {
	for _, step := range []second{r.version - versionBefore, r.at - r.version, r.heard - r.at} {
		b = wire.AppendVarint(b, int64(step))
	}
	return r.appendTo(append(b, byte(r.contact)))
}

func readRows(r *wire.Reader) []*row {
	rows := make([]*row, r.Count(leastRowBytes))
	if len(rows) > maxSites {
		r.Fail()
		return nil
	}
	before, upstreams := new(row), []string{""}
	for i := range rows {
		next := &row{name: strings.Clone(before.name[:readUpTo(r, int64(len(before.name)))] + r.Text())}
		place := readUpTo(r, int64(len(upstreams)))
		if int(place) == len(upstreams) {
			upstreams = append(upstreams, strings.Clone(r.Text()))
		}
		next.upstream, next.version = upstreams[place], readStep(r, before.version)
		next.at = readStep(r, next.version)
		next.heard = readStep(r, next.at)
		next.contact, next.Report = contact(readUpTo(r, int64(gone))), readReport(r)
		if !api.IsDepotName(next.name) || next.upstream != "" && !api.IsDepotName(next.upstream) {
			r.Fail()
			return nil
		}
		rows[i], before = next, next
	}
	return rows
}
