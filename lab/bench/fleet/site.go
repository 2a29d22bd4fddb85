package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/lab/bench"
	"github.com/tidewater-freight/tideline/lab/bench/link"
)

// A site is one node, its link and its clients.
type site struct {
	*run
	index   int
	port    *link.Port
	api     *client.Client
	process *bench.Process
	// streams has its own first, and then those of the sites whose office it is.
	streams []*stream
	record  Record
}

const apiAddr = "127.0.0.1:7400"

func peerAddr(site int) string { return fmt.Sprint(link.Addr(site), ":7300") }

func (r *run) newSite(index int) (*site, error) {
	listen := ":0"
	if r.isAlone {
		listen = "127.0.0.1:0"
	}
	port, err := link.Open(index, listen)
	if err != nil {
		return nil, err
	}
	s := &site{run: r, index: index, port: port, streams: []*stream{{Site: index}}, record: Record{Site: index}}
	s.api = client.New(apiAddr, client.WithHTTPClient(&http.Client{Transport: &http.Transport{DialContext: port.Dial, MaxIdleConnsPerHost: 64}}), client.WithRetryFor(r.Patience))
	for other := range r.sites() {
		if r.officeOf(other) == index {
			s.streams = append(s.streams, &stream{Site: other, IsOffice: true})
		}
	}
	return s, nil
}

func (r *run) fileOf(site int, suffix string) string {
	return filepath.Join(r.DataDir, r.nameOf(site)+suffix)
}

// start runs the node, and waits until it is current.
func (s *site) start(ctx context.Context) (err error) {
	argv := []string{s.Binary, "serve", "--data", s.fileOf(s.index, ""), "--credential", s.fileOf(s.index, ".pem"), "--api", apiAddr}
	dials, hubs := "--upstream", s.upstreamsOf(max(s.index, s.Hubs))
	if s.kindOf(s.index) != ship {
		argv, dials = append(argv, "--listen", peerAddr(s.index), "--compact-every", "0"), "--peer"
	}
	if s.kindOf(s.index) == hub {
		hubs = slices.DeleteFunc([]int{0, 2}, func(other int) bool { return other == s.index })
	}
	for _, hub := range hubs {
		argv = append(argv, dials, peerAddr(hub))
	}
	if s.process, err = bench.Launch(s.port, argv, filepath.Join(s.OutDir, s.nameOf(s.index)+".log"), false, s.abandon); err != nil {
		return err
	}
	return s.until(ctx, "it is current", func() bool { return s.isCurrent(ctx, 0) })
}

func (s *site) isCurrent(ctx context.Context, epoch uint64) bool {
	status, err := s.api.Status(ctx)
	return err == nil && status.State == api.StateCurrent && status.Epoch.Number >= epoch
}

// lookEvery is how much a time may be overstated.
const lookEvery = 250 * time.Millisecond

func (s *site) until(ctx context.Context, what string, holds func() bool) error {
	for deadline := time.Now().Add(s.Patience); !holds(); time.Sleep(lookEvery) {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return errors.Join(fmt.Errorf("%s: gave up waiting until %s", s.nameOf(s.index), what), context.Cause(ctx))
		}
	}
	return nil
}

// write makes a stream's next edits, as their net effect.
func (s *site) write(ctx context.Context, st *stream, count int) error {
	for batch := range slices.Chunk(s.editsOf(st, st.Made, st.Made+count), 500) {
		if _, err := s.api.Batch(ctx, batch); err != nil {
			return fmt.Errorf("%s: write: %w", s.nameOf(s.index), err)
		}
	}
	st.Made += count
	return nil
}

func (s *site) playHour(ctx context.Context) (err error) {
	for i := 0; i < len(s.streams) && err == nil; i++ {
		err = s.write(ctx, s.streams[i], int(s.rateOf(s.streams[i])*3600))
	}
	return err
}

// load writes at the real rate, an edit at a time, until stop is closed.
func (s *site) load(ctx context.Context, stop <-chan struct{}) error {
	began, made := time.Now(), make([]int, len(s.streams))
	for {
		for i, st := range s.streams {
			phase := float64(st.Site%97) / 97
			for ; made[i] < int(time.Since(began).Seconds()*s.rateOf(st)+phase); made[i]++ {
				asked := time.Now()
				if err := s.write(ctx, st, 1); err != nil {
					return err
				}
				s.record.SlowestWrite = max(s.record.SlowestWrite, time.Since(asked))
			}
		}
		select {
		case <-stop:
			return nil
		case <-time.After(lookEvery / 5):
		}
	}
}

// mark writes after all that the site and its office have so far. A writer's changes arrive in order, so whoever has the mark has those.
func (s *site) mark(ctx context.Context, name string, round int, of func(site int) bool) (err error) {
	var edits []api.Edit
	for _, st := range s.streams {
		if of(st.Site) {
			edits = append(edits, api.Edit{Op: api.Put, Key: fmt.Sprint(markOf(name, st.Site), round, "-", st.IsOffice), Doc: []byte("{}")})
		}
	}
	for batch := range slices.Chunk(edits, 500) {
		if err == nil {
			_, err = s.api.Batch(ctx, batch)
		}
	}
	return err
}

// hasMarks reports whether the node shows both marks with a name, in so many rounds, of every site that it holds and that has made them.
func (s *site) hasMarks(ctx context.Context, name string, rounds int, of func(site int) bool) bool {
	want := 0
	for site := range s.sites() {
		if of(site) && (site == s.index || s.kindOf(s.index) != ship) {
			want += 2 * rounds
		}
	}
	for _, err := range s.api.Scan(ctx, markPrefixOf(name)) {
		if want--; err != nil {
			return false
		}
	}
	return want == 0
}

// usage is what the node has spent since it started.
func (s *site) usage() (u Usage) {
	u.ReceivedBytes, u.SentBytes = s.port.Traffic()
	if s.process == nil {
		return u
	}
	p, _ := procfs.NewProc(s.process.Pid) // if it has gone, the run is ending
	if stat, err := p.Stat(); err == nil {
		u.Processor = time.Duration(stat.CPUTime() * float64(time.Second))
	}
	if status, err := p.NewStatus(); err == nil {
		s.record.PeakBytes = max(s.record.PeakBytes, status.VmHWM)
	}
	return u
}

// audit compares the documents of its streams' sites with what has been acknowledged. So each site's are read there, and at a hub.
func (s *site) audit(ctx context.Context, own, office map[int]int) error {
	for _, st := range s.streams {
		want, at := s.expected(st.Site, own[st.Site], office[st.Site]), 0
		for doc, err := range s.api.Scan(ctx, prefixOf(st.Site)) {
			var got document
			if err != nil {
				return err
			} else if json.Unmarshal(doc.Doc, &got) != nil || at == len(want) || doc.Key != keyOf(st.Site, at) || got != want[at] {
				s.record.Wrong = append(s.record.Wrong, fmt.Sprintf("%s shows %s as %s", s.nameOf(s.index), doc.Key, doc.Doc))
				return nil
			}
			at++
		}
		if s.record.Audited += at; at < len(want) {
			s.record.Wrong = append(s.record.Wrong, fmt.Sprintf("%s lacks %s", s.nameOf(s.index), keyOf(st.Site, at)))
		}
	}
	for entry, err := range s.api.Quarantine(ctx) {
		if err != nil {
			return err
		}
		s.record.Wrong = append(s.record.Wrong, fmt.Sprintf("%s has quarantined a write of %s", s.nameOf(s.index), entry.Key))
		return nil
	}
	if s.kindOf(s.index) == ship {
		return nil
	}
	digest, err := s.api.Digest(ctx)
	s.record.Digest = digest.Digest
	return err
}
