package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	keys "github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/daemon/credential"
	"github.com/tidewater-freight/tideline/lab/bench"
	"github.com/tidewater-freight/tideline/lab/bench/link"
)

// A site is one node, its link and its clients.
type site struct {
	*run
	index   int
	port    *link.Port
	cpus    []int // nil unless it has some to itself
	http    *http.Client
	api     *client.Client
	process atomic.Pointer[bench.Process]
	// life ends if the node exits by itself, or a write's outcome is not known. The site then takes no further part.
	life context.Context
	end  context.CancelFunc
	// streams has its own first, and then those of the sites whose office it is.
	streams     []*stream
	isReturning atomic.Bool
	samples     []sample

	mu     sync.Mutex
	record Record
}

const apiAddr = "127.0.0.1:7400"

func peerAddr(site int) string { return fmt.Sprint(link.Addr(site), ":7300") }

func (s *site) name() string { return s.nameOf(s.index) }

func (s *site) file(suffix string) string { return filepath.Join(s.DataDir, s.name()+suffix) }

func (r *run) newSite(index int, firstFolder string) (s *site, err error) {
	s = &site{run: r, index: index, streams: []*stream{{Site: index}}, record: Record{Site: index, Machine: r.Self}}
	if r.kindOf(index) == ship {
		err = s.enrollAsShip()
	} else {
		err = errors.Join(credential.Enroll(r.DataDir, s.name()), copyFolder(firstFolder, s.file("")))
	}
	listen := fmt.Sprint(":", r.Port+1+index)
	if r.isAlone {
		listen = "127.0.0.1:0"
	}
	if err == nil {
		s.port, err = link.Open(index, listen)
	}
	if err != nil {
		return nil, err
	}
	s.life, s.end = context.WithCancel(r.ctx)
	s.http = &http.Client{Transport: &http.Transport{DialContext: s.port.Dial, MaxIdleConnsPerHost: 64}}
	s.api = client.New(apiAddr, client.WithHTTPClient(s.http), client.WithRetryFor(r.Patience))
	for other := range r.sites() {
		if r.officeOf(other) == index {
			s.streams = append(s.streams, &stream{Site: other, IsOffice: true})
		}
	}
	return s, nil
}

func (s *site) enrollAsShip() error {
	prefixes := []string{prefixOf(s.index)}
	for _, name := range markNames {
		prefixes = append(prefixes, markPrefixOf(name, s.index))
	}
	its, err := keys.New(prefixes, prefixes)
	if err != nil {
		return err
	}
	return credential.EnrollLeaves(s.DataDir, its, s.name())
}

func (s *site) update(change func(*Record)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(&s.record)
}

func (s *site) snapshotOfRecord() (c Record) {
	s.update(func(own *Record) {
		c = *own
		c.Reads, c.Writes = maps.Clone(c.Reads), maps.Clone(c.Writes)
	})
	return c
}

// note is for a step that the site has not finished.
func (s *site) note(format string, args ...any) {
	text := s.name() + ": " + fmt.Sprintf(format, args...)
	s.say("%s", text)
	s.update(func(c *Record) { c.Late = append(c.Late, text) })
}

// wrong is for what no node may do.
func (s *site) wrong(format string, args ...any) {
	text := s.name() + " " + fmt.Sprintf(format, args...)
	s.say("WRONG: %s", text)
	s.update(func(c *Record) { c.Wrong = append(c.Wrong, text) })
}

func (s *site) fail(err error) {
	if s.life.Err() == nil {
		s.end()
		s.wrong("has failed: %v", err)
	}
}

// launch runs the node.
func (s *site) launch() error {
	var argv []string
	if s.cpus != nil {
		argv = []string{"taskset", "--cpu-list", strings.ReplaceAll(strings.Trim(fmt.Sprint(s.cpus), "[]"), " ", ",")}
	}
	argv = append(argv, s.Binary, "serve", "--data", s.file(""), "--credential", s.file(".pem"), "--api", apiAddr)
	dials, hubs := "--upstream", s.upstreamsOf(max(s.index, s.Hubs))
	if s.kindOf(s.index) != ship {
		memory := fmt.Sprint(768*min(s.coresOf(s.index), 2), "MiB") // its default, were its cores a machine's
		argv, dials = append(argv, "--listen", peerAddr(s.index), "--compact-every", "0", "--memory", memory), "--peer"
	}
	if s.kindOf(s.index) == hub {
		hubs = slices.DeleteFunc([]int{0, secondVoter}, func(other int) bool { return other == s.index })
	}
	for _, hub := range hubs {
		argv = append(argv, dials, peerAddr(hub))
	}
	p, err := bench.Launch(s.port, argv, filepath.Join(s.OutDir, s.name()+".log"), false, s.fail)
	if err != nil {
		s.fail(err)
		return err
	}
	if s.process.Store(p); s.isProfiled() {
		go s.saveProfiles()
	}
	return nil
}

func (s *site) awaitEpoch(ctx context.Context, number uint64) error {
	return until(ctx, fmt.Sprint("it is current on epoch ", number), func() bool {
		status, err := s.api.Status(ctx)
		return err == nil && status.State == api.StateCurrent && status.Epoch.Number >= number
	})
}

// lookEvery is how much a time may be overstated.
const lookEvery = 250 * time.Millisecond

func until(ctx context.Context, what string, holds func() bool) error {
	for ; !holds(); time.Sleep(lookEvery) {
		if ctx.Err() != nil {
			return fmt.Errorf("gave up waiting until %s", what)
		}
	}
	return nil
}

// batchEdits is how many edits of a played hour go in one request. A backlog must have over a thousand changes, or it would not travel as a real one does.
func (s *site) batchEdits() int {
	if s.isAway(s.index) {
		return 8
	}
	return 100 // as in the main benchmark
}

// requestPatience bounds a client's request. The end of a step does not cut one short, since that would leave a write in doubt.
const requestPatience = 2 * time.Minute

// write fails the site after an error, since nobody then knows what it has written.
func (s *site) write(edits []api.Edit) error {
	for batch := range slices.Chunk(edits, s.batchEdits()) {
		ctx, cancel := context.WithTimeout(s.life, requestPatience)
		_, err := s.api.Batch(ctx, batch)
		if cancel(); err != nil {
			s.fail(fmt.Errorf("write: %w", err))
			return err
		}
	}
	return nil
}

// edit makes a stream's next edits, as their net effect.
func (s *site) edit(st *stream, count int) ([]api.Edit, error) {
	edits := s.editsOf(st, st.Made, st.Made+count)
	st.Made += count
	return edits, s.write(edits)
}

func (s *site) play(minutes int) (err error) {
	for i := 0; i < len(s.streams) && err == nil; i++ {
		_, err = s.edit(s.streams[i], int(s.rateOf(s.streams[i])*60*float64(minutes)))
	}
	return err
}

// load writes each stream at its real rate until ctx ends, and reads each document back. A write's wait counts from when it was due.
func (s *site) load(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, st := range s.streams {
		group.Go(func() {
			gap := time.Duration(float64(time.Second) / s.rateOf(st))
			for due := time.Now().Add(gap * time.Duration(st.Site%97) / 97); ctx.Err() == nil && s.life.Err() == nil; due = due.Add(gap) {
				select {
				case <-ctx.Done():
				case <-time.After(time.Until(due)):
					s.editAndRead(st, due)
				}
			}
		})
	}
}

func (s *site) editAndRead(st *stream, due time.Time) {
	edits, err := s.edit(st, 1)
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(s.life, requestPatience)
	defer cancel()
	written := time.Now()
	var set, shown document
	doc, _, err := s.api.Get(ctx, edits[0].Key)
	if err = errors.Join(err, json.Unmarshal(doc.Doc, &shown), json.Unmarshal(edits[0].Doc, &set)); err != nil {
		s.fail(fmt.Errorf("read: %w", err))
	} else if set.Status != 0 && shown.Status != set.Status || set.Order != 0 && shown.Order != set.Order || shown.Moves < set.Moves {
		s.wrong("shows %s as %s after the write %s", doc.Key, doc.Doc, edits[0].Doc)
	} else if s.isReturning.Load() {
		s.update(func(c *Record) {
			c.Writes.Add(written.Sub(due))
			c.Reads.Add(time.Since(written))
		})
	}
}

// audit compares the documents of its streams' sites with what has been acknowledged. So each site's are read there, and at a hub.
func (s *site) audit(ctx context.Context, made map[int]int) error {
	s.usage()
	for entry, err := range s.api.Quarantine(ctx) {
		if err != nil {
			return err
		}
		s.wrong("has quarantined a write of %s", entry.Key)
		break
	}
	if !s.awaited(marks{"end", 1, everyone}).hasAll(ctx) {
		return errors.New("it still lacks some of the last writes, so it is not audited")
	}
	if s.kindOf(s.index) != ship {
		digest, err := s.api.Digest(ctx)
		if err != nil {
			return err
		}
		s.update(func(c *Record) { c.Digest = digest.Digest })
	}
	for _, st := range s.streams {
		own, hasOwn := made[(&stream{Site: st.Site}).id()]
		if office, hasOffice := made[(&stream{Site: st.Site, IsOffice: true}).id()]; !hasOwn || !hasOffice {
			continue
		} else if err := s.compare(ctx, st.Site, s.expected(st.Site, own, office)); err != nil {
			return err
		}
	}
	return nil
}

func (s *site) compare(ctx context.Context, site int, want []document) error {
	at := 0
	for doc, err := range s.api.Scan(ctx, prefixOf(site)) {
		var got document
		if err != nil {
			return err
		} else if json.Unmarshal(doc.Doc, &got) != nil || at == len(want) || doc.Key != keyOf(site, at) || got != want[at] {
			s.wrong("shows %s as %s", doc.Key, doc.Doc)
			return nil
		}
		at++
	}
	if s.update(func(c *Record) { c.Audited += at }); at < len(want) {
		s.wrong("lacks %s", keyOf(site, at))
	}
	return nil
}
