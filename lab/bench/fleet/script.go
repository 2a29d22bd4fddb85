package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/lab/bench/link"
	"github.com/tidewater-freight/tideline/lab/bench/meeting"
)

// run is one machine's part.
type run struct {
	Scenario
	Machine
	isAlone bool
	ctx     context.Context
	abandon context.CancelCauseFunc
	seat    *meeting.Seat
	here    []*site
	began   time.Time
	// halted is why the script cannot go on. All machines halt at the same step.
	halted error
}

// Run plays this machine's part. Only the first machine gets a result.
func Run(ctx context.Context, scenario Scenario, machine Machine) (*Result, error) {
	r := &run{Scenario: scenario, Machine: machine, isAlone: len(machine.Hosts) == 0, began: time.Now()}
	listen := fmt.Sprint(":", r.Port)
	if r.isAlone {
		r.Hosts, listen = []string{"127.0.0.1"}, "127.0.0.1:0"
	}
	subject, err := json.Marshal(scenario)
	if err = errors.Join(err, r.validate(len(r.Hosts)), os.MkdirAll(r.OutDir, 0o755)); err != nil {
		return nil, err
	} else if r.Self < 0 || r.Self >= len(r.Hosts) {
		return nil, errors.New("this machine must be one of the hosts")
	}
	terms, host := meeting.Terms{Depots: len(r.Hosts), Subject: string(subject), Silence: 2 * time.Minute}, net.JoinHostPort(r.Hosts[0], strconv.Itoa(r.Port))
	if r.Self == 0 {
		listener, err := net.Listen("tcp4", listen)
		if err != nil {
			return nil, err
		} else if r.isAlone {
			host = listener.Addr().String()
		}
		var hosting sync.WaitGroup
		hosting.Go(func() { _ = meeting.Host(ctx, listener, terms, nil, func(string, int, []int) {}) }) // each seat is told of a refusal
		defer hosting.Wait()
		defer listener.Close()
	}
	r.seat = meeting.Join(ctx, []string{host}, r.Self, terms)
	defer r.seat.Close()
	r.ctx, r.abandon = context.WithCancelCause(ctx)
	defer r.abandon(nil)
	defer r.closeSites()
	r.prepare()
	return r.play()
}

func (r *run) closeSites() {
	for _, s := range r.here {
		s.process.Stop(false)
		_ = s.port.Close() // the run is over
	}
}

// share gives each machine's value to all. After an error anywhere, all halt.
func share[T any](r *run, step string, do func() (T, error)) map[int]T {
	if r.halted != nil {
		return nil
	}
	var mine struct {
		Value   T
		Problem string
	}
	var err error
	if mine.Value, err = do(); err != nil {
		mine.Problem = err.Error()
	}
	all, err := meeting.Share(r.seat, step, mine)
	if r.halted = err; err == nil && len(all) < len(r.Hosts) {
		r.halted = fmt.Errorf("%s: the machines %v have been lost", step, r.seat.Absent())
	}
	values := map[int]T{}
	for machine, theirs := range all {
		if values[machine] = theirs.Value; theirs.Problem != "" {
			r.halted = fmt.Errorf("%s: %s", step, theirs.Problem)
		}
	}
	fmt.Fprintf(r.Progress, "%5.0f s  %s\n", time.Since(r.began).Seconds(), step)
	return values
}

// bySite has all of this machine's sites do something at once, and gives every site's value to all.
func bySite[T any](r *run, step string, do func(*site) (T, error)) map[int]T {
	all := map[int]T{}
	for _, some := range share(r, step, func() (map[int]T, error) {
		var mu sync.Mutex
		var group errgroup.Group
		mine := map[int]T{}
		for _, s := range r.here {
			group.Go(func() error {
				value, err := do(s)
				mu.Lock()
				defer mu.Unlock()
				mine[s.index] = value
				return err
			})
		}
		err := group.Wait()
		return mine, err
	}) {
		maps.Copy(all, some)
	}
	return all
}

// step is [bySite] for the sites that are chosen, with no values.
func (r *run) step(name string, chosen func(site int) bool, do func(*site) error) {
	bySite(r, name, func(s *site) (none struct{}, _ error) {
		if !chosen(s.index) {
			return none, nil
		}
		return none, do(s)
	})
}

func everyone(int) bool { return true }

func (r *run) are(k kind) func(int) bool { return func(site int) bool { return r.kindOf(site) == k } }

func (r *run) command(stdin io.Reader, args ...string) error {
	cmd := exec.CommandContext(r.ctx, r.Binary, args...)
	cmd.Stdin = stdin
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("tideline %s: %w: %s", args[0], err, out)
	}
	return nil
}

// found makes every site's credential, and the first hub's folder.
func (r *run) found() (credentials map[int]string, err error) {
	credentials, authority := map[int]string{}, filepath.Join(r.DataDir, "authority")
	err = r.command(nil, "swarm", "new", authority)
	for site := 0; site < r.sites() && err == nil; site++ {
		enroll := []string{"swarm", "enroll", authority, r.nameOf(site)}
		if r.kindOf(site) == ship {
			enroll = append(enroll, "--leaf", "--read", prefixOf(site), "--write", prefixOf(site))
			for _, name := range markNames {
				enroll = append(enroll, "--read", markOf(name, site), "--write", markOf(name, site))
			}
		}
		var text []byte
		if err = r.command(nil, enroll...); err == nil {
			text, err = os.ReadFile(filepath.Join(authority, r.nameOf(site)+".pem"))
		}
		credentials[site] = string(text)
	}
	if err != nil {
		return nil, err
	}
	docs, to := io.Pipe()
	defer docs.Close()
	go func() { to.CloseWithError(r.writeImport(to)) }()
	if err := r.command(docs, "init", "--data", r.fileOf(0, ""), "--credential", filepath.Join(authority, r.nameOf(0)+".pem"), "--import", "-"); err != nil {
		return nil, err
	}
	return credentials, r.age(r.ctx, r.fileOf(0, ""))
}

// prepare leaves every node running and current. All but the first join with empty disks.
func (r *run) prepare() {
	credentials := share(r, "import the documents, and age the swarm", func() (all map[int]string, err error) {
		for index := r.Self; index < r.sites(); index += len(r.Hosts) {
			s, err := r.newSite(index)
			if err != nil {
				return nil, err
			}
			r.here = append(r.here, s)
		}
		if r.Self == 0 {
			all, err = r.found()
		}
		return all, err
	})[0]
	own := sync.OnceValues(func() (*net.IPAddr, error) { return net.ResolveIPAddr("ip4", r.Hosts[r.Self]) })
	addrs := bySite(r, "open the links", func(s *site) (netip.AddrPort, error) {
		ip, err := own()
		if err != nil {
			return netip.AddrPort{}, err
		}
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(ip.IP.To4())), s.port.UDPPort()), os.WriteFile(r.fileOf(s.index, ".pem"), []byte(credentials[s.index]), 0o600)
	})
	peers := make([]netip.AddrPort, r.sites())
	for site, addr := range addrs {
		peers[site] = addr
	}
	for _, s := range r.here { // the first fetches are not measured, so they get perfect links
		s.port.Change(func(c *link.Conditions) { c.Peers, c.DialOnly = peers, r.kindOf(s.index) != hub })
	}
	for _, k := range []kind{hub, depot, ship} {
		r.step(fmt.Sprintf("start the %ss", k), r.are(k), func(s *site) error { return s.start(r.ctx) })
	}
	r.compact("seat the voters", everyone)
}

func (r *run) usages() map[int]Usage {
	all := map[int]Usage{}
	for _, s := range r.here {
		all[s.index] = s.usage()
	}
	return all
}

// compact makes an epoch, waits until some sites have it, and returns its number. Each notes what that cost it.
func (r *run) compact(why string, chosen func(int) bool) uint64 {
	before := r.usages()
	number := share(r, "compact, to "+why, func() (number uint64, _ error) {
		if r.Self != 0 {
			return 0, nil
		}
		err := r.here[0].until(r.ctx, "there is an epoch", func() bool {
			made, err := r.here[0].api.Compact(r.ctx)
			number = made.Number
			return err == nil
		})
		return number, err
	})[0]
	r.step("wait for the epoch", chosen, func(s *site) error {
		defer func() { s.record.Epoch = s.usage().since(before[s.index]) }()
		return s.until(r.ctx, "it has the epoch", func() bool { return s.isCurrent(r.ctx, number) })
	})
	return number
}

// settle waits until some sites have all that they and their offices have written.
func (r *run) settle(name string, round int, chosen func(int) bool) {
	r.step("mark the "+name, everyone, func(s *site) error { return s.mark(r.ctx, name, round, chosen) })
	r.step("wait for the marks", chosen, func(s *site) error {
		return s.until(r.ctx, "it has the marks of the "+name, func() bool { return s.hasMarks(r.ctx, name, round, chosen) })
	})
}

func (r *run) stays(site int) bool { return !r.isAway(site) }

func (r *run) play() (*Result, error) {
	r.step("cut off a third", everyone, func(s *site) error {
		s.port.Change(func(c *link.Conditions) { c.Shape, c.Down = r.linkOf(s.index), r.isAway(s.index) })
		return nil
	})
	var epoch uint64
	for hour := range r.Hours {
		r.step(fmt.Sprint("play hour ", hour+1), everyone, func(s *site) error { return s.playHour(r.ctx) })
		r.settle("hour", hour+1, r.stays)
		epoch = r.compact("end the hour", r.stays)
	}
	r.heal(epoch)
	r.step("restart the hub", func(site int) bool { return site == victim }, func(s *site) error { return s.start(r.ctx) })
	r.settle("end", 1, everyone)
	r.compact("fold the backlogs", everyone)
	own, office := r.counts()
	r.step("audit", everyone, func(s *site) error {
		s.usage()
		return s.audit(r.ctx, own, office)
	})
	records := bySite(r, "collect the records", func(s *site) (Record, error) { return s.record, nil })
	if r.halted != nil || r.Self != 0 {
		return nil, cmp.Or(context.Cause(r.ctx), r.halted)
	}
	return &Result{r.Scenario, slices.SortedFunc(maps.Values(records), func(a, b Record) int { return a.Site - b.Site })}, nil
}

// counts returns how many edits of each site's documents have been acknowledged, there and at its office.
func (r *run) counts() (own, office map[int]int) {
	own, office = map[int]int{}, map[int]int{}
	for _, streams := range bySite(r, "count the edits", func(s *site) ([]*stream, error) { return s.streams, nil }) {
		for _, st := range streams {
			if st.IsOffice {
				office[st.Site] = st.Made
			} else {
				own[st.Site] = st.Made
			}
		}
	}
	return own, office
}

// heal brings the links back under load, as a hub dies without a word. A node has converged once it is current, with the epoch and the backlogs.
func (r *run) heal(epoch uint64) {
	own, office := r.counts()
	stop, loads := make(chan struct{}), new(errgroup.Group)
	r.step("run the load", func(site int) bool { return site != victim }, func(s *site) error {
		loads.Go(func() error { return s.load(r.ctx, stop) })
		time.Sleep(r.Margin)
		return s.mark(r.ctx, "backlog", 1, r.isAway)
	})
	before := r.usages()
	r.step("heal, and wait until all have converged", everyone, func(s *site) error {
		began := time.Now()
		if s.port.Change(func(c *link.Conditions) { c.Down = s.index == victim }); s.index == victim {
			s.process.Stop(false)
			return nil
		}
		// The dead hub's ships take its silence for calm until their patience ends. So they are not done until later writes have crossed.
		var moving errgroup.Group
		moving.Go(func() error {
			time.Sleep(time.Second)
			err := s.mark(r.ctx, "moved", 1, r.are(ship))
			if err == nil {
				err = s.until(r.ctx, "it has word from after the hub's death", func() bool { return s.hasMarks(r.ctx, "moved", 1, r.are(ship)) })
			}
			s.record.Moved = time.Since(began)
			return err
		})
		err := s.until(r.ctx, "it has converged", func() bool { return s.isCurrent(r.ctx, epoch) && s.hasMarks(r.ctx, "backlog", 1, r.isAway) })
		s.record.Converged = time.Since(began)
		return errors.Join(err, moving.Wait())
	})
	for _, s := range r.here {
		s.record.Return = s.usage().since(before[s.index])
	}
	close(stop)
	share(r, "stop the load", func() (none struct{}, _ error) { return none, loads.Wait() })
	for _, s := range r.here {
		s.port.Change(func(c *link.Conditions) { c.Down = false })
		s.record.NetChangeBytes = r.netChangeBytes(&stream{Site: s.index}, 0, own[s.index]) + r.netChangeBytes(&stream{Site: s.index, IsOffice: true}, 0, office[s.index])
	}
}
