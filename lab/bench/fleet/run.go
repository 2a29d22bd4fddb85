package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tidewater-freight/tideline/lab/bench/meeting"
)

// run is one machine's part.
//
// A site that fails or is late is noted in the result, and the others go on. Only a machine that cannot get ready, or the loss of the first, halts the run.
type run struct {
	Scenario
	Machine
	isAlone bool
	ctx     context.Context
	seat    *meeting.Seat
	here    []*site
	cpus    []int // all that it may use
	began   time.Time
	// kept is how much of the deadline the present steps must leave for later ones.
	kept time.Duration
	// These are the same on every machine. Sound has the sites that have neither failed nor been lost, and halted is why the script cannot go on.
	sound  map[int]bool
	halted error
	result Result
}

// Run plays this machine's part. Only the first machine gets a result, and it has saved that too, as it does once the return has ended.
func Run(ctx context.Context, scenario Scenario, machine Machine) (*Result, error) {
	r := &run{Scenario: scenario, Machine: machine, isAlone: len(machine.Hosts) == 0, ctx: ctx, began: time.Now(), result: Result{Scenario: scenario}}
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
	terms, host := meeting.Terms{Depots: len(r.Hosts), Subject: string(subject), Silence: time.Minute}, net.JoinHostPort(r.Hosts[0], strconv.Itoa(r.Port))
	if r.Self == 0 {
		listener, err := net.Listen("tcp4", listen)
		if err != nil {
			return nil, err
		} else if r.isAlone {
			host = listener.Addr().String()
		}
		var hosting sync.WaitGroup
		hosting.Go(func() {
			_ = meeting.Host(ctx, listener, terms, nil, func(step string, _ int, awaited []int) { // each seat is told of a refusal
				r.say("    %s: %d machines are not done, such as %v", step, len(awaited), awaited[:min(len(awaited), 8)])
			})
		})
		defer hosting.Wait()
		defer listener.Close()
	}
	r.seat = meeting.Join(ctx, []string{host}, r.Self, terms)
	defer r.seat.Close()
	var end context.CancelFunc
	r.ctx, end = context.WithCancel(ctx)
	defer r.closeSites()
	defer end()
	r.prepare()
	r.play()
	if err := r.collect(); err != nil || r.Self != 0 {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return &r.result, nil
}

func (r *run) closeSites() {
	var closing sync.WaitGroup
	for _, s := range r.here {
		closing.Go(func() {
			s.process.Swap(nil).Stop(false)
			_ = s.port.Close() // the run is over
		})
	}
	closing.Wait()
}

func (r *run) say(format string, args ...any) {
	fmt.Fprintf(r.Progress, "%5.0f s  %s\n", time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
}

// left is how long the present steps may take.
func (r *run) left() time.Duration {
	if r.Deadline == 0 {
		return 1000 * time.Hour
	}
	return r.Deadline - r.kept - time.Since(r.began)
}

// room is what a machine has free, in MiB.
type room struct{ Disk, Memory uint64 }

func (r *run) room() (free room) { // a figure that cannot be read is 0
	if stat := new(unix.Statfs_t); unix.Statfs(r.DataDir, stat) == nil {
		free.Disk = stat.Bavail * uint64(stat.Bsize) >> 20
	}
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if memory, err := proc.Meminfo(); err == nil && memory.MemAvailableBytes != nil {
			free.Memory = *memory.MemAvailableBytes >> 20
		}
	}
	return free
}

// share gives each machine's value to all. After an error anywhere, all halt.
func share[T any](r *run, step string, do func() (T, error)) map[int]T {
	if r.halted != nil {
		return nil
	}
	var mine struct {
		Value   T
		Problem string
		Sound   []int
		Free    room
	}
	var err error
	began := time.Now()
	if mine.Value, err = do(); err != nil {
		mine.Problem = fmt.Sprintf("%s: machine %d: %v", step, r.Self, err)
	}
	for _, s := range r.here {
		if s.life.Err() == nil {
			mine.Sound = append(mine.Sound, s.index)
		}
	}
	mine.Free = r.room()
	all, err := meeting.Share(r.seat, step, mine)
	values, least := map[int]T{}, mine.Free
	r.halted, r.sound = err, map[int]bool{}
	for machine, theirs := range all {
		if values[machine] = theirs.Value; theirs.Problem != "" {
			r.halted = errors.New(theirs.Problem)
		}
		for _, site := range theirs.Sound {
			r.sound[site] = true
		}
		least = room{min(least.Disk, theirs.Free.Disk), min(least.Memory, theirs.Free.Memory)}
	}
	r.say("%s: %.0f s. %d sites are sound. Least free: %d MiB of disk, %d of memory", step, time.Since(began).Seconds(), len(r.sound), least.Disk, least.Memory)
	return values
}

// decide gives all machines the first one's value.
func decide[T any](r *run, step string, do func() (T, error)) T {
	return share(r, step, func() (none T, _ error) {
		if r.Self != 0 {
			return none, nil
		}
		return do()
	})[0]
}

// merged is [share] for values that each machine has some of.
func merged[K comparable, V any](r *run, step string, do func() (map[K]V, error)) map[K]V {
	all := map[K]V{}
	for _, some := range share(r, step, do) {
		maps.Copy(all, some)
	}
	return all
}

// step has the chosen sites that are sound do something, all at once, for as long as the patience and the deadline allow.
func (r *run) step(name string, chosen func(site int) bool, do func(context.Context, *site) error) {
	share(r, name, func() (none struct{}, _ error) {
		var group sync.WaitGroup
		var mu sync.Mutex
		busy := map[string]bool{}
		for _, s := range r.here {
			if chosen(s.index) && s.life.Err() == nil {
				mu.Lock()
				busy[s.name()] = true
				mu.Unlock()
				group.Go(func() {
					ctx, cancel := context.WithTimeout(s.life, min(r.Patience, r.left()))
					defer cancel()
					if err := do(ctx, s); err != nil && s.life.Err() == nil {
						s.note("%s: %v", name, err)
					}
					mu.Lock()
					defer mu.Unlock()
					delete(busy, s.name())
				})
			}
		}
		done := make(chan struct{})
		go func() { group.Wait(); close(done) }()
		for {
			select {
			case <-done:
				return none, r.ctx.Err()
			case <-time.After(15 * time.Second):
				mu.Lock()
				r.say("    %s: %d sites here are not done, such as %v", name, len(busy), slices.Sorted(maps.Keys(busy))[:min(len(busy), 5)])
				mu.Unlock()
			}
		}
	})
}

// collect brings every site's record to the first machine, which saves the result so far.
func (r *run) collect() error {
	if r.halted != nil {
		return r.halted
	}
	var mine []Record
	for _, s := range r.here {
		mine = append(mine, s.snapshotOfRecord())
	}
	all, err := meeting.Collect(r.seat, "collect the records", mine)
	if r.halted = err; err != nil || r.Self != 0 {
		return err
	}
	r.result.Records = slices.SortedFunc(slices.Values(slices.Concat(slices.Collect(maps.Values(all))...)), func(a, b Record) int { return a.Site - b.Site })
	return r.result.save(r.OutDir)
}
