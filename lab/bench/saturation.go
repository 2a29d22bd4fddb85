package bench

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/lab/bench/gauge"
)

// A MachineRecord is how hard one machine was pressed. The first of its depots keeps it.
type MachineRecord struct {
	// Nodes on one machine share its disk and memory. SharedCores says that they share cores too, with one another or with the load.
	Nodes       int             `json:"nodes"`
	SharedCores bool            `json:"shared_cores"`
	Samples     []MachineSample `json:"samples"`
	// FixedWork is how long it took over [gauge.TimeFixedWork], before the nodes started.
	FixedWork time.Duration `json:"fixed_work_ns"`
}

// A MachineSample is the worst of one second.
type MachineSample struct {
	UnixMs  int64         `json:"unix_ms"`
	Phase   Phase         `json:"phase"`
	Reading gauge.Reading `json:"reading"`
}

func (d *depot) watchMachine() {
	nodes := len(d.depotsOn(d.Self))
	shared := len(d.LoadCPUs) == 0 || nodes > len(slices.Compact(slices.Sorted(slices.Values(d.CPUs))))
	d.note(func(r *Record) { r.Machine = &MachineRecord{Nodes: nodes, SharedCores: shared, FixedWork: d.fixedWork} })
	d.observer.Go(func() {
		if err := d.gauge.ProbeDisk(d.observer.ctx, d.DataDir); err != nil {
			d.abandon(fmt.Errorf("probe the disk: %w", err))
		}
	})
	d.every(d.observer.ctx, time.Second, func() {
		reading := d.gauge.Read()
		d.note(func(r *Record) {
			if d.phase != Setup {
				r.Machine.Samples = append(r.Machine.Samples, MachineSample{time.Now().UnixMilli(), d.phase, reading})
			}
		})
	})
}

// isToBlame is false for what a node has to itself. If that runs short, it would at a depot too.
func (m *MachineRecord) isToBlame(kind gauge.Kind) bool {
	switch kind {
	case gauge.NodeCores, gauge.RunQueue:
		return m.SharedCores
	case gauge.DiskSync, gauge.Memory:
		return m.Nodes > 1
	}
	return gauge.Scales[kind].Limit > 0
}

// A Strain is how hard the machines were pressed in one phase.
type Strain struct {
	Phase Phase         `json:"phase"`
	Worst gauge.Reading `json:"worst"`
	// Seconds is how long the phase took, and Saturated in how many of those one machine was at each limit, at the most.
	Seconds   int              `json:"seconds"`
	Saturated [gauge.Kinds]int `json:"saturated"`
}

func strainsOf(records []*Record) (strains []Strain) {
	for phase := Played; phase <= After; phase++ {
		all := Strain{Phase: phase}
		for _, record := range records {
			if record.Machine != nil {
				all.merge(record.Machine.strain(phase))
			}
		}
		strains = append(strains, all)
	}
	return strains
}

func (m *MachineRecord) strain(phase Phase) (s Strain) {
	for _, sample := range m.Samples {
		if sample.Phase != phase {
			continue
		}
		s.Seconds++
		for kind := range gauge.Kinds {
			s.Worst[kind] = max(s.Worst[kind], sample.Reading[kind])
			if m.isToBlame(kind) && float64(sample.Reading[kind]) >= gauge.Scales[kind].Limit {
				s.Saturated[kind]++
			}
		}
	}
	return s
}

func (s *Strain) merge(other Strain) {
	s.Seconds = max(s.Seconds, other.Seconds)
	for kind := range gauge.Kinds {
		s.Worst[kind] = max(s.Worst[kind], other.Worst[kind])
		s.Saturated[kind] = max(s.Saturated[kind], other.Saturated[kind])
	}
}

// Saturated names what ran short in the phases that the guards apply to.
func (r *Result) Saturated() (names []string) {
	for kind, scale := range gauge.Scales {
		if slices.ContainsFunc(r.Strains, func(s Strain) bool { return s.Phase != Played && s.Saturated[kind] > 0 }) {
			names = append(names, scale.Name)
		}
	}
	return names
}

// reportStrains writes a table with a column for each phase.
func (r *Result) reportStrains(line lineWriter) {
	row := func(title string, cell func(Strain) string) {
		cells := []string{title}
		for _, s := range r.Strains {
			cells = append(cells, cell(s))
		}
		line("%s", strings.Join(cells, "\t"))
	}
	row("the machine's worst second (and how many were saturated)", func(s Strain) string { return fmt.Sprintf("%v, %d s", s.Phase, s.Seconds) })
	for kind, scale := range gauge.Scales {
		row(scale.Meaning, func(s Strain) string {
			if s.Saturated[kind] > 0 {
				return fmt.Sprintf("%.0f (%d)", s.Worst[kind], s.Saturated[kind])
			}
			return fmt.Sprintf("%.0f", s.Worst[kind])
		})
	}
}

func (r *Result) machineTimeline() []byte {
	var out bytes.Buffer
	out.WriteString("machine,seconds_after_heal,phase")
	for _, scale := range gauge.Scales {
		out.WriteString("," + scale.Name)
	}
	for machine, record := range r.records { // a machine's first depot has its number
		if record.Machine == nil {
			continue
		}
		for _, s := range record.Machine.Samples {
			fmt.Fprintf(&out, "\n%d,%.1f,%v", machine, float64(s.UnixMs-record.Heal.UnixMs)/1000, s.Phase)
			for _, value := range s.Reading {
				fmt.Fprintf(&out, ",%.0f", value)
			}
		}
	}
	return append(out.Bytes(), '\n')
}
