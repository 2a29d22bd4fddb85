package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/credential"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
	"github.com/tidewater-freight/tideline/lab/bench/standin"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// SoloStages lists what Solo can measure, in the order that it does.
var SoloStages = []string{"peak", "steady", "fold", "storm", "epochs", "rejoin", "restart", "writes"}

// SoloConfig describes a measurement of one node, with the rest of its swarm stood in for.
type SoloConfig struct {
	Spec   workload.Spec `json:"spec"`
	Stages []string      `json:"stages"`
	// CPU is the processor that the node is held to, or negative for none.
	CPU int `json:"cpu"`
	// Crowded holds the node's clients to that processor too.
	Crowded bool `json:"crowded"`
	// Epoch is how much of the workload lies between two compactions. It is
	// played faster than real time, except for what is being measured.
	Epoch time.Duration `json:"epoch_ns"`
	// EveryChange plays it change by change, and not as its net effect. Outages are still skimmed.
	EveryChange bool `json:"every_change"`
	// Window is how long the steady load is measured for. Bursts last a quarter of it.
	Window time.Duration `json:"window_ns"`
	// Epochs is how many more the disk is watched for.
	Epochs int `json:"epochs"`
	// There is a rejoin for each of Offline, which counts the node's own changes
	// meanwhile. Each follows an outage of Missed epochs.
	Offline []int `json:"offline"`
	Missed  int   `json:"missed"`

	// Clients is a command that calls SoloClients.
	Clients []string `json:"-"`
	Binary  string   `json:"-"`
	Dir     string   `json:"-"`
	// Cache, if set, is a folder that keeps the first epoch for later runs.
	Cache    string    `json:"-"`
	Progress io.Writer `json:"-"`
}

// solo is a run of Solo.
type solo struct {
	SoloConfig
	*SoloResult
	began    time.Time
	work     *workload.Workload
	node     *swarm.Node
	fleet    *standin.Fleet
	depot    *Depot
	peakDisk atomic.Int64
	peakRSS  int64
	// steadyShare is the part of the core that the real rate takes, once known.
	steadyShare float64
	// compactedAt is how many writes each depot had made at the last compaction.
	compactedAt int64
}

// Solo measures one real node process at the scale of a whole swarm.
func Solo(ctx context.Context, cfg SoloConfig) (_ *SoloResult, err error) {
	s := &solo{SoloConfig: cfg, SoloResult: &SoloResult{Config: cfg}, began: time.Now()}
	if s.work, err = workload.New(cfg.Spec); err != nil {
		return nil, err
	}
	stop, err := s.start(ctx)
	if err != nil {
		return nil, err
	}
	defer stop()

	var watching sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer watching.Wait()
	defer cancel()
	watching.Go(func() {
		for sleepUntil(ctx, time.Now().Add(200*time.Millisecond)) == nil {
			s.peakDisk.Store(max(s.peakDisk.Load(), diskBytes(s.node.DataDir)))
		}
	})

	// The audit comes before the burst of writes, whose order nobody knows.
	for _, stage := range []struct {
		name string
		run  func(context.Context) error
	}{
		{"history", s.history}, {"peak", s.peak}, {"steady", s.steady}, {"fold", s.fold}, {"storm", s.storm},
		{"epochs", s.epochs}, {"rejoin", s.rejoins}, {"restart", s.restart}, {"audit", s.audit}, {"writes", s.writes},
	} {
		if slices.Contains(SoloStages, stage.name) && !slices.Contains(cfg.Stages, stage.name) {
			continue
		}
		s.say(stage.name)
		if err := errors.Join(stage.run(ctx), s.notePeakRSS(ctx)); err != nil {
			return nil, fmt.Errorf("%s: %w", stage.name, errors.Join(err, s.node.Crashed()))
		}
	}
	s.record(Figure{Name: "peak memory", Value: float64(s.peakRSS) / (1 << 30), Unit: "GiB", AtMost: 1.5})
	s.record(Figure{Name: "peak disk", Value: float64(s.peakDisk.Load()) / 1e9, Unit: "GB", AtMost: 5})
	return s.SoloResult, nil
}

func (s *solo) say(text string) {
	fmt.Fprintf(s.Progress, "%6.1fs  %s\n", time.Since(s.began).Seconds(), text)
}

func (s *solo) record(f Figure) {
	s.Figures = append(s.Figures, f)
	s.say(fmt.Sprintf("  %s: %s %s", f.Name, figure(f.Value), f.Unit))
}

// start gives the node and the hub a copy each of the first epoch, and runs them.
func (s *solo) start(ctx context.Context) (stop func(), err error) {
	const name = "depot-0"
	authority, hubDir := filepath.Join(s.Dir, "authority"), filepath.Join(s.Dir, standin.HubName)
	if err := errors.Join(credential.NewSwarm(authority), credential.Enroll(authority, name, standin.HubName)); err != nil {
		return nil, err
	}
	var listen string
	s.node, listen, err = swarm.Alone(swarm.AloneConfig{
		Binary: s.Binary, Name: name, DataDir: filepath.Join(s.Dir, name), CredentialFile: filepath.Join(authority, name+".pem"), CPU: s.CPU,
	})
	if err != nil {
		return nil, err
	}
	// With no vote of its own, the node cannot hold up the epochs that it misses.
	s.node.Args = []string{"--no-vote", "--compact-every", "0", "--log-format", "json"}
	s.depot = NewDepot(s.work, s.node.Client, &Bookmark{Spec: s.Spec})

	if err := s.firstEpoch(ctx, filepath.Join(authority, standin.HubName+".pem"), hubDir); err != nil {
		return nil, err
	}
	if err := copyDurably(s.node.DataDir, hubDir); err != nil {
		return nil, err
	}
	log, err := os.Create(hubDir + ".log")
	if err != nil {
		return nil, err
	}
	s.fleet, err = standin.Start(ctx, standin.Config{
		Work: s.work, Authority: authority, DataDir: hubDir, Node: listen, Log: slog.New(slog.NewTextHandler(log, nil)),
	})
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	stop = func() {
		s.node.Kill()
		_, _ = s.fleet.Close(), log.Close() // their files are about to be thrown away
	}
	if err := s.node.Start(ctx); err != nil {
		stop()
		return nil, err
	}
	s.say("the node is at " + s.node.URL)
	return stop, nil
}

func (s *solo) firstEpoch(ctx context.Context, credentialFile, dir string) error {
	cached := filepath.Join(s.Cache, fmt.Sprintf("%s-%d-%dx%d", s.Spec.Name, s.Spec.Seed, s.Spec.Depots, s.Spec.Docs))
	if _, err := os.Stat(cached); s.Cache != "" && err == nil {
		return copyDurably(dir, cached)
	}
	s.say(fmt.Sprintf("importing %d documents", s.Spec.Depots*s.Spec.Docs))
	data := s.work.Data()
	defer data.Close()
	if _, err := node.Init(ctx, node.InitConfig{DataDir: dir, CredentialFile: credentialFile, Import: data}); err != nil || s.Cache == "" {
		return err
	}
	if err := errors.Join(os.RemoveAll(cached+".part"), copyDurably(cached+".part", dir)); err != nil {
		return err
	}
	return os.Rename(cached+".part", cached)
}

// copyDurably syncs what it copies, so that writing it back cannot slow a measurement.
func copyDurably(to, from string) error {
	if err := os.CopyFS(to, os.DirFS(from)); err != nil {
		return err
	}
	return filepath.WalkDir(to, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(f.Sync(), f.Close())
	})
}

// diskBytes passes over files that are deleted while it looks.
func diskBytes(dir string) (total int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil
		}
		if info, err := entry.Info(); err == nil {
			total += info.Size()
		}
		return nil
	})
	return total
}

func (s *solo) notePeakRSS(ctx context.Context) error {
	u, err := s.depot.usage(ctx, s.node.PID())
	s.peakRSS = max(s.peakRSS, u.PeakRSSBytes)
	return err
}

// until waits for a condition, which says what is still wrong.
func (s *solo) until(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	return swarm.Until(ctx, []*swarm.Node{s.node}, check)
}

// settle waits until everybody holds everything, which needs writes to have stopped.
func (s *solo) settle(ctx context.Context) error {
	return s.until(ctx, func(ctx context.Context) error {
		status, err := s.node.Client.Status(ctx)
		if err != nil {
			return err
		}
		if status.State != api.StateCurrent || status.Epoch.Number != s.fleet.Epoch().Number || status.Clock != fmt.Sprintf("%016x", s.fleet.Clock().Fingerprint()) {
			return fmt.Errorf("the node is %s on epoch %d, and its clock is not the hub's", status.State, status.Epoch.Number)
		}
		if all, err := s.fleet.Relayed(ctx); !all {
			return errors.Join(errors.New("the node has not passed everything on"), err)
		}
		return nil
	})
}
