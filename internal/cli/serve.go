package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http/httputil"
	"net/url"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/internal/daemon/cores"
	"github.com/tidewater-freight/tideline/internal/daemon/logpipe"
	"github.com/tidewater-freight/tideline/internal/daemon/loop"
	"github.com/tidewater-freight/tideline/internal/daemon/memory"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
	"github.com/tidewater-freight/tideline/internal/server/budget"
	"github.com/tidewater-freight/tideline/internal/server/console"
	"github.com/tidewater-freight/tideline/internal/server/httpapi"
	"github.com/tidewater-freight/tideline/internal/server/metrics"
	"github.com/tidewater-freight/tideline/internal/server/resp"
	"github.com/tidewater-freight/tideline/internal/server/token"
)

const defaultListen = ":7300"

// server is the settings of serve.
type server struct {
	node       node.Config
	urgent     []string
	api        string
	redis      string
	access     access
	homecoming bool
	logLevel   slog.Level
	logFormat  string
	devControl string // the URL of the `tideline dev` that started this node
}

func serveCommand() *cobra.Command {
	var s server
	cmd := &cobra.Command{
		Use:   "serve --data DIR --credential FILE [--peer ADDR]...",
		Short: "Run a node",
		Long: `Run a node, until SIGINT or SIGTERM. SIGHUP rereads the tokens and the API's certificate.
With an empty data folder the node joins through any one live peer.
With --upstream it is a leaf, which takes updates at a pace that it can afford: see docs/leaves.md.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := checkLeaf(cmd.Flags(), s.node.Leaf); err != nil {
				return err
			}
			return s.run(cmd.Context(), cmd.ErrOrStderr())
		},
	}
	addDepotFlags(cmd, &s.node.DataDir, &s.node.CredentialFile)
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&s.api, "api", defaultAPI, "the `address` for clients")
	// Lets any language's Redis library be a client: 13,000 to 17,500 HSETs a second on one core, from 50 clients. Off
	// because it opens a second port, and its replies name no epoch and list no conflict. Turn it on for programs that
	// already speak Redis. See journal/19-redis.md.
	flags.StringVar(&s.redis, "redis", "", "also serve clients by the Redis protocol, on this `address`")
	flags.StringVar(&s.node.Listen, "listen", defaultListen, "the `address` for peers")
	flags.StringVar(&s.node.Advertise, "advertise", "", "the `address` at which peers reach this node, if not --listen")
	flags.StringSliceVar(&s.node.Seeds, "peer", nil, "the `address` of another node; may be repeated")
	s.addLeafFlags(flags)
	flags.DurationVar(&s.node.CompactEvery, "compact-every", time.Hour, "the time between epochs; 0 compacts only on request")
	flags.DurationVar(&s.node.Superseded.KeepFor, "keep-superseded", aside.DefaultKeepFor, "how long to keep this depot's values that lost to a later write")
	flags.DurationVar(&s.node.Lapsed.KeepFor, "keep-lapsed", lapsed.DefaultKeepFor, "how long to keep values that have expired, unless their ttl was longer")
	// These two pace bulk transfers, so that live changes get through. One part of that, which needs --uplink, took a return
	// over geostationary links from 72.5 s to 67.5; the whole has not been measured against no pacing. Off because only the
	// operator knows the link's speeds. Set them on every link that a return can fill. See journal/32-who-gets-the-uplink.md
	// and journal/46-a-long-path.md.
	flags.Var((*linkRate)(&s.node.UplinkBytesPerSec), "uplink", "the link's speed outward, such as 15Mbit")
	flags.Var((*linkRate)(&s.node.DownlinkBytesPerSec), "downlink", "the link's speed inward, such as 100Mbit")
	flags.Var((*memorySize)(&s.node.Memory), "memory", "the memory to keep within, such as 512MiB (default by the machine: 768MiB of 4GiB)")
	// Keeps a depot's absence from counting against a majority, which has not been measured. Off because the fewer the
	// voters, the fewer may be lost. Turn it on for a depot that is usually out of touch, such as a ship. It has no entry of
	// its own; journal/08-agreement.md explains the voters.
	flags.BoolVar(&s.node.NoVote, "no-vote", false, "never become a voter")
	// Chooses where files are stored, which has not been measured against the default. Off because the swarm then picks three hubs by itself.
	// Turn it on at two or more depots that have large disks and good links. See journal/900-files.md.
	flags.BoolVar(&s.node.Keeper, "keeper", false, "store the swarm's files here (default: three depots are chosen)")
	flags.Var((*trafficSize)(&s.node.FileCacheBytes), "file-cache", "the disk for other sites' files that clients have read here, such as 20GB (default 4GiB)")
	// Gets answers from a node that would otherwise say 503 until a majority is back, which has not been measured. Off
	// because those answers may lack committed writes. Turn it on to open a backup by itself, or to replace a disk in a
	// swarm of two voters, and then off again. See journal/55-who-may-answer-and-who-counts.md.
	flags.BoolVar(&s.node.JoinWithoutMajority, "join-without-majority", false, "let an empty or restored disk serve stale answers although no majority is in touch")
	flags.BoolVar(&s.homecoming, "homecoming", true, "after a long absence with many others, have this depot's backlog folded by a few nodes, and not sent to all")
	flags.IntVar(&s.node.Homecoming.LeastRows, "homecoming-rows", 0, "how many changed fields the returning depots must bring between them for that (default by the swarm's size, its documents and the uplink)")
	// Why this is off, and when to set it, is at [replica.Config.HomeWaits].
	flags.BoolVar(&s.node.HomeWaits, "home-waits", false, "after every start, and not only a reboot, grant nothing in this depot's zones until it has caught up")
	// Why this is off, and when to set it, is at [node.Config.NeverPutBack].
	flags.BoolVar(&s.node.NeverPutBack, "never-put-back", false, "this machine and its disk are never put back from a snapshot, so after a reboot the node waits for nobody's word")
	// Lets a survivor compact again, with its writes, after most voters are gone; the time to cross has not been measured.
	// Off because the node leaves its old swarm for good. Set it only after refound. See journal/20-a-lost-majority.md.
	flags.TextVar(&s.node.Follow, "follow", s.node.Follow, "cross over to the swarm that refound made, named by its `ticket`")
	s.access.addFlags(flags)
	flags.TextVar(&s.logLevel, "log-level", slog.LevelInfo, "the least `level` to log: debug, info, warn or error")
	flags.StringVar(&s.logFormat, "log-format", "text", "text or json")
	// Lets the console cut and heal the links of a swarm on one machine. Off because a real depot has nothing to control;
	// only `tideline dev` sets it. There is no gain to measure. See journal/18-console.md.
	flags.StringVar(&s.devControl, "dev-control", "", "")
	flags.Lookup("dev-control").Hidden = true
	return cmd
}

func (s *server) run(ctx context.Context, stderr io.Writer) error {
	surviveOrAbort()
	var log *slog.Logger
	lines := logpipe.New(stderr, func(dropped int) { log.Warn("the reader of this log fell behind", "lines_dropped", dropped) })
	defer lines.Close()
	log, err := s.logger(lines)
	if err != nil {
		return err
	}
	if err := s.check(); err != nil {
		return err
	}
	if err := s.access.load(); err != nil {
		return err
	}
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	s.node.Memory = cmp.Or(s.node.Memory, node.DefaultMemory(s.node.CredentialFile))
	tuneRuntime(ctx, s.node.Memory)

	// Listen first. A bad address then fails before the disk is touched, and a
	// client that comes while the log is being read waits and is not refused.
	listener, err := s.access.listen("api", s.api, log)
	if err != nil {
		return err
	}
	defer listener.Close()
	var redisListener net.Listener
	if s.redis != "" {
		redisListener, err = s.access.listen("redis", s.redis, log)
		if err != nil {
			return err
		}
		defer redisListener.Close()
	}
	s.node.Log = log
	s.node.Release = version()
	s.node.Alarms = s.access.alarms
	// A start or a stop may rightly take minutes, so the watchdog is fed through both.
	var started atomic.Pointer[runningNode]
	feeding, stopFeeding := context.WithCancel(context.WithoutCancel(ctx))
	defer stopFeeding()
	go feedWatchdog(feeding, func() error {
		if n := started.Load(); n != nil {
			return (*n).Stuck()
		}
		return nil
	})
	s.node.Homecoming.Off, s.node.Processor = !s.homecoming, new(cores.Share)
	n, err := s.start()
	if err != nil {
		return err
	}
	started.Store(&n)
	for _, alarm := range s.access.alarms() {
		log.Warn(alarm.Text)
	}
	log.Info("serving", "api", listener.Addr().String(), "version", version(), "memory", (*memorySize)(&s.node.Memory).String())

	meter := metrics.New(n, version(), log)
	options := s.access.apiOptions(log)
	options.Metrics = meter.Handler()
	options.Refused, options.Stuck = meter.Refused, n.Stuck
	if len(s.node.Leaf.Upstreams) > 0 {
		options.Leaf = n
	}
	if options.TLS != nil {
		meter.ShowCertificate(s.access.certificateEnds)
	}
	options.Budget = budget.New(s.node.Memory)
	options.Budget.Processor = s.node.Processor
	options.Gate = token.NewGate(options.Tokens, meter.Backend())
	options.Console = console.Handler()
	if control, err := url.Parse(s.devControl); err == nil && control.Host != "" {
		options.Dev = httputil.NewSingleHostReverseProxy(control)
	}

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { meter.Run(ctx); return nil })
	group.Go(func() error { return httpapi.New(meter.Backend(), options).Serve(ctx, listener) })
	if redisListener != nil {
		log.Info("serving the Redis protocol", "redis", redisListener.Addr().String())
		redisOptions := s.access.redisOptions(log)
		redisOptions.Budget, redisOptions.Gate = options.Budget, options.Gate
		group.Go(func() error { return resp.New(meter.Backend(), redisOptions).Serve(ctx, redisListener) })
	}
	group.Go(func() error {
		for {
			select {
			case <-ctx.Done():
				return nil
			case <-hangups:
			}
			if err := s.access.reload(); err != nil {
				log.Error("reload failed; the old settings stay in force", "error", err)
			} else {
				log.Info("reloaded")
			}
		}
	})
	// The node closes last, so that requests in flight get their answers.
	err = group.Wait()
	warnOfUnshared(n, log)
	if err := errors.Join(err, n.Close()); err != nil {
		return err
	}
	log.Info("stopped")
	return nil
}

// check refuses settings that would otherwise show only as a node that never connects.
func (s *server) check() error {
	if s.node.CompactEvery < 0 {
		return usagef("--compact-every cannot be negative")
	}
	if s.node.Superseded.KeepFor < time.Hour {
		return usagef("--keep-superseded is at least 1h")
	}
	if s.node.Lapsed.KeepFor < time.Hour {
		return usagef("--keep-lapsed is at least 1h")
	}
	addrs := slices.Concat(s.node.Seeds, s.node.Leaf.Upstreams)
	if s.node.Advertise != "" {
		addrs = append([]string{s.node.Advertise}, addrs...)
	}
	for _, addr := range addrs {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return usagef("--peer, --upstream and --advertise take HOST:PORT: %w", err)
		}
	}
	return nil
}

func (s *server) logger(w io.Writer) (*slog.Logger, error) {
	opts := &slog.HandlerOptions{Level: s.logLevel}
	switch s.logFormat {
	case "text":
		return slog.New(slog.NewTextHandler(w, opts)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(w, opts)), nil
	}
	return nil, usagef("--log-format is text or json, not %q", s.logFormat)
}

func tuneRuntime(ctx context.Context, budget memory.Budget) {
	// With one processor a fold keeps a request waiting until Go preempts it.
	// With one to spare for each background job, even on one core, the kernel's
	// scheduler lets the request in.
	const minProcs = 8
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) < minProcs {
		runtime.GOMAXPROCS(minProcs)
	}
	loop.FavourRequests()
	if os.Getenv("GOMEMLIMIT") == "" {
		memory.Hold(ctx, budget)
	}
}

// warnOfUnshared is the last word to whoever is stopping a node in order to give up its disk.
func warnOfUnshared(n runningNode, log *slog.Logger) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	if s, err := n.Status(ctx, false); err == nil && !s.Unshared.Alone && (s.Unshared.Changes > 0 || s.Unshared.Files+s.Unshared.Records > 0 || len(s.Unshared.Lists) > 0) {
		log.Warn("stopping with data that may exist on no other disk, so keep this one", "only_here", describeUnshared(s.Unshared))
	}
}
