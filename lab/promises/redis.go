package main

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"
)

// redisClient moves an amount between two keys in a transaction, and counts its moves in a third. Every later transaction must see them balance.
// Redis has no idempotency keys, so a move that gets no answer is not sent again. One move in six has a command that must fail.
func redisClient(c *client) func() {
	return func() {
		n, own := 1+c.Intn(99), "redis/"+c.me()
		if move := fmt.Sprintf("HINCRBY redis/a n %d;HINCRBY %s n 1;HINCRBY redis/b n %d", n, own, -n); c.Intn(6) == 0 {
			c.transact("SPOILT", fmt.Sprintf("HSET %s text words;%s;HINCRBY %s text 1", own, move, own))
		} else {
			c.transact("MOVE", move)
		}
		c.transact("LOOK", "HGET redis/a n;HGET redis/b n;HGET "+own+" n")
	}
}

// transact sends commands between MULTI and EXEC, and records the values that EXEC gave, or the first error.
func (c *client) transact(kind, commands string) {
	c.r.swarm.nodes[c.node].clients.RLock()
	defer c.r.swarm.nodes[c.node].clients.RUnlock()
	run, disk := c.r.life(c.node)
	e := &Event{Kind: "redis", Who: c.me(), Node: c.node, Run: run, Disk: disk, Method: kind, Body: commands, T0: c.r.now()}
	conn, err := net.Dial("tcp", c.r.redis(c.node, run))
	if err != nil {
		return
	}
	defer conn.Close()
	if disk != c.disk {
		return
	}
	_ = conn.SetDeadline(time.Now().Add(90 * time.Second))
	all := strings.Split("MULTI;"+commands+";EXEC", ";")
	var request strings.Builder
	for _, command := range all {
		words := strings.Fields(command)
		fmt.Fprintf(&request, "*%d\r\n", len(words))
		for _, word := range words {
			fmt.Fprintf(&request, "$%d\r\n%s\r\n", len(word), word)
		}
	}
	_, err = io.WriteString(conn, request.String())
	var reply []string
	for in, i := bufio.NewReader(conn), 0; i < len(all) && err == nil; i++ {
		reply, err = readReply(in)
	}
	if e.T1, e.Note = c.r.now(), strings.Join(reply, " "); err != nil {
		e.Err = err.Error()
	}
	c.r.add(e)
}

// readReply flattens one reply. A nil reads as "0".
func readReply(in *bufio.Reader) (values []string, err error) {
	line, err := in.ReadString('\n')
	if err != nil {
		return nil, err
	}
	kind, text := line[0], strings.TrimSpace(line[1:])
	switch n, _ := strconv.Atoi(text); {
	case kind == '-':
		return nil, fmt.Errorf("-%s", text)
	case kind == '*':
		for ; n > 0 && err == nil; n-- {
			var more []string
			more, err = readReply(in)
			values = append(values, more...)
		}
		return values, err
	case kind == '$' && n < 0:
		text = "0"
	case kind == '$':
		text, err = in.ReadString('\n')
	}
	return []string{strings.TrimSpace(text)}, err
}

func (j *judge) judgeRedis() {
	acked, sent, lost := map[string]int64{}, map[string]int64{}, map[string]bool{}
	for _, e := range j.events {
		if e.Kind != "redis" {
			continue
		}
		refused := strings.HasPrefix(e.Err, "-")
		lost[e.Who] = j.next(e.Node, e.T0, "wipe", "restore") != nil
		evidence := fmt.Sprintf("[%.3f d%d %s -> %s%s]", e.T0, e.Node, e.Body, e.Note, e.Err)
		harmed := e.Disk > 0 || j.previous(e.Node, e.T1, "damage", "disk fails") != nil || j.frozen(e.Node, e.T0, e.T1) > 2 ||
			j.mayQueue(e) || j.next(e.Node, j.previous(e.Node, e.T0, "start").T0, "kill") != j.next(e.Node, e.T1, "kill")
		switch {
		case e.Method == "SPOILT":
			j.expect(e.Err != "", P(70), "a Redis transaction with a failing command was taken", evidence)
		case e.Err != "":
			j.expect(harmed, P(70), "a sound node refused a Redis transaction", evidence)
			if e.Method == "MOVE" && (!refused || strings.Contains(e.Err, "disk_f")) {
				sent[e.Who]++
			}
		case e.Method == "MOVE":
			acked[e.Who]++
			sent[e.Who]++
		default:
			var a, b, own int64
			_, err := fmt.Sscan(e.Note, &a, &b, &own)
			j.expect(err == nil && a+b == 0, P(70, 49), "a Redis client saw part of a transaction", evidence)
			j.expect(own >= acked[e.Who] && own <= sent[e.Who], P(70, 25), "a Redis client's own count is wrong", "expected", acked[e.Who], "to", sent[e.Who], evidence)
		}
	}
	docs := j.audits[1].docs[0]
	for me := range sent {
		d := docs["redis/"+me].content()
		j.expect((number(d["n"]) >= acked[me] || lost[me]) && number(d["n"]) <= sent[me] && d["text"] == nil, P(70, 1, 4), "a Redis client's count ended wrong", me, encode(d), "expected", acked[me], "to", sent[me])
	}
}
