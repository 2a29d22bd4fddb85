package main

import (
	"fmt"
	"time"
)

// The clients contend for a few keys in each of a few zones. The zone dN begins at node N.
const zones, zoneKeys = 3, 4

func zonePrefix(zone int) string { return "@home/" + name(zone) + "/" }

func zoneKey(zone, key int) string { return fmt.Sprint(zonePrefix(zone), "crane/", key) }

// placeOf undoes zoneKey. The zone is -1 for any other key.
func placeOf(full string) (zone, key int) {
	if _, err := fmt.Sscanf(full, "@home/d%d/crane/%d", &zone, &key); err != nil {
		return -1, 0
	}
	return zone, key
}

// askZone sends a request about a zone to any node. With a patience that is not 0, it hangs up after that long, so that the answer is lost.
// Such requests have a kind of their own in the record, since they alone may be refused for want of another node.
func (c *client) askZone(node int, patience time.Duration, method, path, body string, head ...string) *Event {
	run, disk := c.r.life(node)
	e := &Event{Kind: "zone", Who: c.who, Node: node, Run: run, Disk: disk, Op: c.op, Method: method, Path: path, Body: body, T0: c.r.now()}
	through := *c.r.swarm.nodes[node].http
	if patience > 0 {
		through.Timeout = patience
	}
	e.exchange(&through, c.r.api(node, run), head)
	e.T1 = c.r.now()
	c.r.add(e)
	return e
}

// decided says whether the home has answered a write.
func decided(e *Event) bool { return e.ok() || e.Status == 412 }

// inDoubt says whether an attempt may have taken effect without saying so.
func inDoubt(e *Event) bool { return !decided(e) && e.Status != 503 }

// grantClient reads one or two keys of a zone, here or at the home, and takes, renews, releases or increments them.
// It sends a write that is in doubt to any node until the home has answered, and repeats some that were answered.
func grantClient(c *client) func() {
	var answered []*Event
	return func() {
		if len(answered) > 0 && c.Intn(6) == 0 {
			old := answered[len(answered)-1-c.Intn(min(len(answered), 40))]
			if c.r.now()-old.T0 < 500 {
				c.askZone(c.Intn(c.r.size()), 0, old.Method, old.Path, old.Body, headOf(old)...)
			}
			return
		}
		zone, token := c.Intn(zones), c.token()
		var edits []edit
		for _, k := range c.Perm(zoneKeys)[:1+c.Intn(4)/3] {
			e := edit{Op: "put", Key: zoneKey(zone, k), Doc: doc{"v": token}}
			before := c.askZone(c.node, 2*time.Second, "GET", "/v1/docs/"+e.Key+[]string{"", "?at=home"}[c.Intn(2)], "")
			if before.Status != 200 && before.Status != 404 {
				return
			}
			e.IfMatch, e.IfAbsent = before.A().Version, before.Status == 404
			switch move := c.Intn(8); {
			case move == 0:
				e = edit{Op: "increment", Key: e.Key, Doc: doc{"n": c.op}}
			case move < 4 && !e.IfAbsent:
				e.Op, e.Doc = "delete", nil
			case move < 6:
				e.Op = "patch"
			}
			edits = append(edits, e)
		}
		method, path, body, head := request([]string{"", "", "?wait=1ms", "?copies=2&wait=1s"}[c.Intn(4)], edits)
		head = append(head, "Idempotency-Key", fmt.Sprint("op", c.op))
		patience := []time.Duration{0, time.Second, 2 * time.Second, 1 + time.Duration(c.Int63n(int64(2*c.r.net.delay+3*time.Millisecond)))}[c.Intn(4)]
		e := c.askZone(c.node, patience, method, path, body, head...)
		for doubt := inDoubt(e); doubt && !decided(e) && c.r.now() < c.r.until+60; sleep(c.Float64() / 10) {
			e = c.askZone(c.Intn(c.r.size()), 3*time.Second, method, path, body, head...)
		}
		if decided(e) {
			answered = append(answered, e)
			c.askZone(e.Node, 0, "GET", "/v1/docs/"+edits[0].Key, "")
		}
	}
}

func headOf(e *Event) (head []string) {
	for k, v := range e.Head {
		head = append(head, k, v)
	}
	return head
}
