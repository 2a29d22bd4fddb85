package main

import (
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
)

// A drill is a fault with a script: it stages one case among the usual load, on keys under drill/, and knows what each answer must be.
// It too only writes down what happened, beside the demand. The judge compares the two.

// A Demand is what some promises require of one outcome.
type Demand struct {
	Promises []int
	Rule     string // what is wrong if it is not met
	Pattern  string // a regular expression for the status, a space, and the answer
}

func (d Demand) metBy(outcome string) bool { return regexp.MustCompile(d.Pattern).MatchString(outcome) }

func outcome(e *Event) string {
	if e.Answer == nil {
		return fmt.Sprint(e.Status, " ", e.Err)
	}
	return fmt.Sprint(e.Status, " ", encode(e.Answer))
}

// demand records an outcome with what is required of it, and says whether the drill can build on it.
func (r *round) demand(e *Event, pattern string, promises []int, rule string) bool {
	d := Demand{promises, rule, pattern}
	r.add(&Event{Kind: "demand", T0: r.now(), Node: e.Node, Method: e.Method, Path: e.Path, Note: outcome(e), Demand: &d})
	return d.metBy(outcome(e))
}

// poll asks until the outcome matches, for at most a minute, and returns the last.
func (r *round) poll(pattern string, ask func() *Event) *Event {
	for end := r.now() + 60; ; sleep(0.25) {
		if e := ask(); (Demand{Pattern: pattern}).metBy(outcome(e)) || r.now() > end {
			return e
		}
	}
}

// await demands an outcome within a minute.
func (r *round) await(ask func() *Event, pattern string, promises []int, rule string) bool {
	return r.demand(r.poll(pattern, ask), pattern, promises, rule)
}

func (j *judge) judgeDemands() {
	for _, e := range j.events {
		if d := e.Demand; d != nil {
			j.expect(d.metBy(e.Note), d.Promises, d.Rule, fmt.Sprintf("[%.3f d%d %s %s -> %s] expected %s", e.T0, e.Node, e.Method, e.Path, cut(e.Note, 600), d.Pattern))
		}
	}
}

func (r *round) at(node int) *client { return r.client("drill", node) }

func (r *round) drillKey(kind string) string { return fmt.Sprintf("drill/%s/%d", kind, r.ops.Add(1)) }

// edit makes a write that a drill needs, and returns its change.
func (r *round) edit(node int, op, key string, d doc) string {
	e := r.at(node).write("", edit{Op: op, Key: key, Doc: d})
	r.demand(e, "^200", P(16), "a sound write was refused")
	return e.A().Change
}

// readAfter reads a key at a node once that shows some changes.
func (r *round) readAfter(node int, key string, changes ...string) *Event {
	return r.poll("^(200|404)", func() *Event {
		return r.at(node).call("GET", "/v1/docs/"+key, "", "Tideline-After", strings.Join(changes, ","))
	})
}

func (r *round) statusOf(node int) func() *Event {
	return func() *Event { return r.at(node).call("GET", "/v1/status", "") }
}

func (r *round) askForEpoch(node int) *Event { return r.at(node).call("POST", "/v1/epochs", "") }

// allCurrent waits for some nodes, even past the end of the load, since a drill must run to its end.
func (r *round) allCurrent(nodes ...int) {
	for _, i := range nodes {
		r.poll(`"state":"current"`, r.statusOf(i))
	}
}

// seat has some nodes, which are all in touch, make an epoch, and demands that they are then the voters.
func (r *round) seat(nodes []int, promises []int) {
	r.allCurrent(nodes...)
	nodes = slices.DeleteFunc(slices.Clone(nodes), r.isLeaf)
	var depots []string
	for _, i := range nodes { // so that the one that is asked has heard from each
		key := r.drillKey("present")
		r.readAfter(nodes[0], key, r.edit(i, "put", key, doc{"v": 1}))
		depots = append(depots, r.depot(i))
	}
	slices.Sort(depots)
	r.demand(r.askForEpoch(nodes[0]), "^200", append(P(14), promises...), "voters that were all in touch could not compact")
	for _, i := range nodes {
		r.await(r.statusOf(i), regexp.QuoteMeta(`"voters":`+encode(depots)), promises, "the next epoch has the wrong voters")
	}
}

// tideline runs the program to its end. The outcome is its exit code and what it printed.
func (r *round) tideline(words ...string) *Event {
	out, err := exec.Command("timeout", append([]string{"90", r.binary}, words...)...).CombinedOutput()
	e := &Event{Method: "tideline", Path: words[0], Err: string(out)}
	if failed := (*exec.ExitError)(nil); errors.As(err, &failed) {
		e.Status = failed.ExitCode()
	} else {
		must(err)
	}
	return e
}
