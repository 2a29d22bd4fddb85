package main

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"
)

// With --url, the nodes are somebody else's, and so are the faults. The record then lists none, and the judge
// drops the rules that need them: those on silence and delay, and on what a node must know of its links.

// givenScenario has every usual client that speaks HTTP.
func givenScenario(urls []string) scenario {
	sc := scenario{name: "given", faults: []func(*round){rest}, nodes: len(urls), urls: urls}
	var clients []string
	for _, w := range workloads() {
		if sc.runs(w.name) && w.name != "redis" && w.name != "hash" {
			clients = append(clients, w.name)
		}
	}
	sc.only = strings.Join(clients, "|")
	return sc
}

// A givenNode takes a node's requests to its URL, with the token in TIDELINE_TOKEN.
type givenNode struct {
	*node
	url  *url.URL
	next http.RoundTripper
}

func (g givenNode) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.URL.Scheme, request.URL.Host, request.Host = g.url.Scheme, g.url.Host, ""
	if token := os.Getenv("TIDELINE_TOKEN"); token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := g.next.RoundTrip(request)
	if err != nil { // another process may give the next answer
		g.mu.Lock()
		g.run++
		g.mu.Unlock()
	}
	return response, err
}

// adopt takes the place of create. It refuses a swarm that has documents, since the check settles entries that it finds, and compacts all the time.
func (r *round) adopt() {
	for _, text := range r.urls {
		address, err := url.Parse(text)
		must(err)
		n := &node{run: 1}
		n.http = &http.Client{Timeout: 20 * time.Second, Transport: givenNode{n, address, &http.Transport{MaxIdleConnsPerHost: 100}}}
		r.swarm.nodes = append(r.swarm.nodes, n)
	}
	for i, n := range r.swarm.nodes {
		if e := r.at(i).scan(""); !e.ok() || e.stale() {
			must(fmt.Errorf("%s is not ready: %s", r.urls[i], cut(outcome(e), 200)))
		} else if len(e.A().Docs) > 0 || r.size() < 2 {
			must(errors.New("--url needs every node of a swarm of two or more that has no documents"))
		}
		n.depot = r.statusOf(i)().A().Node
		r.add(&Event{Kind: "fault", Who: "start", Node: i, Run: 1, T0: r.now(), Note: n.depot})
	}
	r.fault("unknown", 0, "")
	for line := range strings.Lines(r.firstDocs()) {
		var first edit
		must(decode([]byte(line), &first))
		if e := r.at(0).call("PUT", "/v1/docs/"+first.Key, encode(first.Doc)); !e.ok() {
			must(errors.New(outcome(e)))
		}
	}
}

// awaitReturn gives the nodes three minutes to be started and connected again. The time to converge counts from then.
func (r *round) awaitReturn() {
	end := r.now() + 180
	for i := range r.size() {
		for ; r.now() < end; sleep(0.25) {
			if e := r.statusOf(i)(); e.ok() && e.A().State != "offline" {
				break
			}
		}
	}
}

// givenNames has the nodes of the record that is being judged, if they have names of their own.
var givenNames = map[string]int{}

func learnNames(events []*Event) {
	for _, e := range events {
		if e.Who == "start" && e.Note != "" {
			givenNames[e.Note] = e.Node
		}
	}
}

func (j *judge) faultsUnknown() bool { return j.next(0, 0, "unknown") != nil }
