package fleet

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/internal/daemon/credential"
	"github.com/tidewater-freight/tideline/lab/bench"
	"github.com/tidewater-freight/tideline/lab/bench/gauge"
	"github.com/tidewater-freight/tideline/lab/bench/link"
)

func everyone(int) bool { return true }

func (r *run) stays(site int) bool { return !r.isAway(site) }

func (r *run) are(k kind) func(int) bool { return func(site int) bool { return r.kindOf(site) == k } }

func only(one int) func(int) bool { return func(site int) bool { return site == one } }

// prepare leaves every node running and current, on perfect links. Full nodes start on copies of one folder, and ships with empty disks.
func (r *run) prepare() {
	r.kept = 2 * r.WindUp
	type founding struct {
		Authority []byte
		Time      time.Time
	}
	first := decide(r, "make the authority", func() (f founding, err error) {
		if err = credential.NewSwarm(r.DataDir); err == nil {
			f.Authority, err = os.ReadFile(filepath.Join(r.DataDir, credential.AuthorityFile))
		}
		return founding{f.Authority, time.Now()}, err
	})
	var folder string
	ids := share(r, "make the first epoch", func() (id string, err error) {
		_, r.cpus, _ = bench.ShareOut(nil) // without Linux, the links fail next
		folder, id, err = r.provideFirst(first.Time, max(len(r.cpus), 1))
		return id, err
	})
	addrs := merged(r, "open the links", func() (map[int]netip.AddrPort, error) {
		if len(slices.Compact(slices.Collect(maps.Values(ids)))) > 1 {
			return nil, fmt.Errorf("the machines' first epochs differ: %v", ids)
		}
		return r.openSites(first.Authority, folder)
	})
	peers := make([]netip.AddrPort, r.sites())
	for site, addr := range addrs {
		peers[site] = addr
	}
	for _, s := range r.here {
		s.port.Change(func(c *link.Conditions) { c.Peers, c.DialOnly = peers, r.kindOf(s.index) != hub })
	}
	r.step("start the full nodes", func(site int) bool { return site < r.full() }, func(ctx context.Context, s *site) error {
		if err := s.launch(); err != nil || s.index != 0 && s.index != secondVoter {
			return err
		}
		return until(ctx, "it takes a vouch", func() bool { return s.api.Vouch(ctx, s.name()) == nil }) // since it votes, and runs on a copy
	})
	r.step("start the ships", everyone, func(ctx context.Context, s *site) error {
		if r.kindOf(s.index) == ship {
			if err := s.launch(); err != nil {
				return err
			}
		}
		return s.awaitEpoch(ctx, 0)
	})
	r.settle("start", 1, everyone) // so the first hub has every listing
	r.compact("seat the voters", everyone)
}

// openSites gives each of this machine's its link, its credential and its folder.
func (r *run) openSites(authority []byte, folder string) (map[int]netip.AddrPort, error) {
	own, err := net.ResolveIPAddr("ip4", r.Hosts[r.Self])
	if err = errors.Join(err, os.WriteFile(filepath.Join(r.DataDir, credential.AuthorityFile), authority, 0o600)); err != nil {
		return nil, err
	}
	addrs, needs, speed := map[int]netip.AddrPort{}, []int{}, gauge.TimeFixedWork()
	for _, index := range r.sitesOn(r.Self, len(r.Hosts)) {
		s, err := r.newSite(index, folder)
		if err != nil {
			return nil, err
		}
		s.record.FixedWork, addrs[index] = speed, netip.AddrPortFrom(netip.AddrFrom4([4]byte(own.IP.To4())), s.port.UDPPort())
		if r.here = append(r.here, s); index < r.full() {
			needs = append(needs, r.coresOf(index))
		}
	}
	parts, _, err := bench.ShareOut(needs)
	for i, cpus := range parts { // the full nodes come first
		r.here[i].cpus, r.here[i].record.HasOwnCores = cpus, cpus != nil
	}
	return addrs, err
}

// compact makes an epoch, waits until some sites have it, and returns its number. Each notes what that cost it.
func (r *run) compact(why string, chosen func(int) bool) uint64 {
	before, began := map[int]Usage{}, time.Now()
	for _, s := range r.here {
		before[s.index] = s.usage()
	}
	var number uint64
	r.step("compact, to "+why, only(0), func(ctx context.Context, s *site) error {
		old, err := s.api.Status(ctx)
		if err != nil {
			return err
		}
		return until(ctx, "there is an epoch", func() bool {
			status, err := s.api.Status(ctx) // an earlier request may have outlasted its answer
			if err == nil && status.Epoch.Number == old.Epoch.Number {
				status.Epoch, err = s.api.Compact(ctx)
			}
			if err == nil {
				number, r.result.Voters = status.Epoch.Number, len(status.Voters) // who have voted on it
			}
			return err == nil
		})
	})
	number = decide(r, "name the epoch", func() (uint64, error) { return number, nil })
	r.step("wait for the epoch", chosen, func(ctx context.Context, s *site) error {
		err := s.awaitEpoch(ctx, number)
		spent := s.usage().since(before[s.index])
		s.update(func(c *Record) { c.Epochs = append(c.Epochs, Epoch{why, time.Since(began), spent}) })
		return err
	})
	return number
}

// settle waits until some sites have all that they and their offices have written.
func (r *run) settle(name string, round int, chosen func(int) bool) {
	m := marks{name, round, chosen}
	r.step("mark the "+name, everyone, func(_ context.Context, s *site) error { return s.mark(m) })
	r.step("wait for the marks", chosen, func(ctx context.Context, s *site) error {
		return s.awaited(m).await(ctx)
	})
}

func (r *run) play() {
	epoch := r.outage()
	r.kept = r.WindUp
	r.heal(epoch)
	if r.collect() == nil && r.Self == 0 {
		fmt.Fprint(r.Progress, r.result.Report())
	}
	r.kept = r.WindUp / 3
	r.step("restart the hub", only(victim), func(_ context.Context, s *site) error {
		s.port.Change(func(c *link.Conditions) { c.Down = false })
		return s.launch()
	})
	r.lendCores(true)
	r.settle("end", 1, everyone)
	r.compact("fold the backlogs", everyone)
	r.kept = 0
	made := r.counts()
	r.step("audit", everyone, func(ctx context.Context, s *site) error { return s.audit(ctx, made) })
}

// outage plays it faster than real time, and returns the last epoch. Compactions come on the hour, and the outage begins and ends on the half hour.
// If another hour might leave too little time for the return, the outage is shorter, and the result says so.
func (r *run) outage() (epoch uint64) {
	r.step("cut off a third", everyone, func(_ context.Context, s *site) error {
		s.port.Change(func(c *link.Conditions) { c.Shape, c.Down = r.linkOf(s.index), r.isAway(s.index) })
		return nil
	})
	r.lendCores(true)
	round := 0
	play := func(minutes int) {
		round, r.result.MinutesAway = round+1, r.result.MinutesAway+minutes
		r.step(fmt.Sprintf("play up to minute %d", r.result.MinutesAway), everyone, func(_ context.Context, s *site) error { return s.play(minutes) })
		r.settle("hour", round, r.stays)
	}
	for hour, minutes := 1, 30; hour <= r.Hours; hour, minutes = hour+1, 60 {
		began := time.Now()
		play(minutes)
		epoch = max(epoch, r.compact(fmt.Sprint("end hour ", hour), r.stays))
		next := time.Since(began) * 60 / time.Duration(minutes)
		if hour < r.Hours && !decide(r, "see whether there is time", func() (bool, error) { return r.left() > next, nil }) {
			break
		}
	}
	r.kept = r.WindUp * 3 / 2
	play(30)
	return epoch
}

// lendCores lets the full nodes use the whole machine, or holds them to their own cores again.
func (r *run) lendCores(lend bool) {
	for _, s := range r.here {
		if p, cpus := s.process.Load(), s.cpus; p != nil && cpus != nil {
			if lend {
				cpus = r.cpus
			}
			_ = p.KeepTo(cpus) // it fails only if the node has gone
		}
	}
}

// counts returns how many edits of each stream have been acknowledged, by [stream.id]. Those of a site that has failed are not known.
func (r *run) counts() map[int]int {
	return merged(r, "count the edits", func() (map[int]int, error) {
		made := map[int]int{}
		for _, s := range r.here {
			for i := 0; i < len(s.streams) && s.life.Err() == nil; i++ {
				made[s.streams[i].id()] = s.streams[i].Made
			}
		}
		return made, nil
	})
}

// heal brings the links back under load, as a hub dies without a word.
func (r *run) heal(epoch uint64) {
	made := r.counts()
	r.lendCores(false)
	loading, stop := context.WithCancel(r.ctx)
	var loads sync.WaitGroup
	defer loads.Wait()
	defer stop()
	r.step("run the load", everyone, func(ctx context.Context, s *site) error {
		if s.index != victim {
			loads.Go(func() { s.load(loading) })
		}
		before := s.look()
		time.Sleep(r.Margin)
		used := s.sharesBetween(before, s.look()).Computing
		s.update(func(c *Record) { c.ComputingBefore = used })
		if status, err := s.api.Status(ctx); err == nil && status.Leaf != nil {
			s.update(func(c *Record) { c.Upstream = status.Leaf.Upstream })
		}
		return s.mark(marks{"backlog", 1, r.isAway})
	})
	at := decide(r, "agree on the heal", func() (time.Time, error) { return time.Now().Add(time.Second), nil })
	r.step("heal, and wait until all have converged", everyone, func(ctx context.Context, s *site) error {
		time.Sleep(time.Until(at))
		if s.port.Change(func(c *link.Conditions) { c.Down = s.index == victim }); s.index == victim {
			s.usage()
			s.process.Swap(nil).Stop(false)
			return nil
		}
		s.isReturning.Store(true)
		loads.Go(func() { s.sample(loading) })
		return s.converge(ctx, at, epoch)
	})
	stop()
	times := merged(r, "stop the load", func() (map[int]time.Duration, error) {
		loads.Wait()
		times := map[int]time.Duration{}
		for _, s := range r.here {
			if s.index != victim {
				times[s.index] = s.snapshotOfRecord().done()
			}
		}
		return times, nil
	})
	r.step("sum up the return", everyone, func(_ context.Context, s *site) error {
		bytes := 0
		for _, isOffice := range []bool{false, true} {
			st := &stream{Site: s.index, IsOffice: isOffice}
			bytes += r.netChangeBytes(st, 0, made[st.id()])
		}
		s.update(func(c *Record) { c.NetChangeBytes = bytes })
		return s.sumUp(at, quantile(slices.Collect(maps.Values(times)), 0.9))
	})
}
