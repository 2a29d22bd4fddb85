package bench

import (
	"fmt"
	"os"
	"slices"
)

// A depot has one core, and a node that is given more behaves otherwise: it takes memory for each, and no longer
// asks the kernel to favour requests. And if the load shares the nodes' cores, its own waits are put down to them.

// DivideCPUs shares out the processors that this process may use. Unless [Machine.CPUs] is set already,
// the nodes get one each, or three quarters of all if that is fewer. The load gets the rest.
func (m *Machine) DivideCPUs(s *Scenario) error {
	allowed, err := allowedCPUs()
	if err != nil {
		return err
	}
	for _, cpu := range m.CPUs {
		if !slices.Contains(allowed, cpu) {
			return fmt.Errorf("this process may use the processors %v, and not %d", allowed, cpu)
		}
	}
	if len(m.CPUs) == 0 {
		count := max(1, len(allowed)*3/4)
		if m.Self >= s.Hubs { // a hub uses them all
			here := site{Scenario: *s, Machine: *m}
			count = min(count, max(1, len(here.depotsOn(m.Self))))
		}
		m.CPUs = allowed[len(allowed)-count:]
	}
	m.LoadCPUs = slices.DeleteFunc(slices.Clone(allowed), func(cpu int) bool { return slices.Contains(m.CPUs, cpu) })
	return nil
}

// cpusOf returns the processors that a depot's node is held to, or none if it is not held.
func (s *site) cpusOf(depot int) []int {
	if len(s.CPUs) == 0 || depot < s.Hubs {
		return s.CPUs
	}
	return []int{s.CPUs[slices.Index(s.depotsOn(s.machineOf(depot)), depot)%len(s.CPUs)]}
}

// keepToLoadCPUs is done by the first depot of each machine, once the import no longer needs them all.
func (d *depot) keepToLoadCPUs() error {
	if d.index != d.Self || len(d.LoadCPUs) == 0 {
		return nil
	}
	return keepTo(os.Getpid(), d.LoadCPUs)
}

// lendCPUs lets each node use the processors that others leave idle, until [depot.takeCPUsBack]. It is for the
// played hours, in which a real depot would have had hours of its own core. The node still counts the cores that it began with.
func (d *depot) lendCPUs() {
	cpus := d.CPUs
	if len(d.depotsOn(d.Self)) <= len(d.CPUs) { // more nodes than that would starve the load
		cpus = slices.Concat(d.CPUs, d.LoadCPUs)
	}
	d.step("lend the idle cores", func() error { return d.keepNodeTo(cpus) })
}

// takeCPUsBack must come before any load at the real rate.
func (d *depot) takeCPUsBack() {
	d.step("hold the nodes to their cores", func() error { return d.keepNodeTo(d.cpusOf(d.index)) })
}

func (d *depot) keepNodeTo(cpus []int) error {
	if p := d.process.Load(); p != nil && len(d.CPUs) > 0 {
		return keepTo(p.Pid, cpus)
	}
	return nil
}
