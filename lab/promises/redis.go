package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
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
			c.tellRedis("SPOILT", fmt.Sprintf("MULTI;HSET %s text words;%s;HINCRBY %s text 1;EXEC", own, move, own))
		} else {
			c.tellRedis("MOVE", "MULTI;"+move+";EXEC")
		}
		c.tellRedis("LOOK", "MULTI;HGET redis/a n;HGET redis/b n;HGET "+own+" n;EXEC")
	}
}

// hashClient is the only writer of one hash. It sends a plain command, and reads the hash in the same pipeline.
func hashClient(c *client) func() {
	return func() {
		key, field := "redis/hash/"+c.me(), fmt.Sprint(" f", c.Intn(3), " ")
		set, add := "HSET "+key+field+c.token(), fmt.Sprint("HINCRBY ", key, " n ", c.Intn(99)-20)
		command := []string{set, set, add, add, "HSETNX " + key + field + c.token(), "HDEL " + key + field, "HSET " + key + " n 7", "DEL " + key}[c.Intn(8)]
		c.tellRedis("HASH", command+";HGETALL "+key)
	}
}

// tellRedis records what a pipeline of commands gave.
func (c *client) tellRedis(kind, commands string) {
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
	reply, err := converse(conn, commands)
	if e.T1, e.Note = c.r.now(), strings.Join(reply, " "); err != nil {
		e.Err = err.Error()
	}
	c.r.add(e)
}

// converse sends commands, which are parted by semicolons, and returns the values of the last reply, or the first error.
func converse(conn net.Conn, commands string) (reply []string, err error) {
	_ = conn.SetDeadline(time.Now().Add(90 * time.Second))
	all := strings.Split(commands, ";")
	var request strings.Builder
	for _, command := range all {
		words := strings.Fields(command)
		fmt.Fprintf(&request, "*%d\r\n", len(words))
		for _, word := range words {
			fmt.Fprintf(&request, "$%d\r\n%s\r\n", len(word), word)
		}
	}
	_, err = io.WriteString(conn, request.String())
	for in, i := bufio.NewReader(conn), 0; i < len(all) && err == nil; i++ {
		reply, err = readReply(in)
	}
	return reply, err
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

func redisEvidence(e *Event) string {
	return fmt.Sprintf("[%.3f d%d %s -> %s%s]", e.T0, e.Node, e.Body, e.Note, e.Err)
}

// mayRefuseRedis says whether an injected fault accounts for the error that a command got.
func (j *judge) mayRefuseRedis(e *Event) bool {
	stopped := j.next(e.Node, j.previous(e.Node, e.T0, "start").T0, "kill") != j.next(e.Node, e.T1, "kill")
	says := func(text string) bool { return strings.Contains(e.Err, text) }
	return stopped || j.frozen(e.Node, e.T0, e.T1) > 2 || says("LOADING") && e.Disk > 0 ||
		says("TRYAGAIN") && (j.mayQueue(e) || j.previous(e.Node, e.T1, "damage") != nil) ||
		e.Method != "LOOK" && (says("disk_f") && j.diskFailing(e.Node, e.T0-5, e.T1) || says("removed") && j.removed(e.Node, e.T0, e.T1))
}

// judgeHashes requires each read of a hash to show the last read with one command applied. After an error it goes on from the next read.
func (j *judge) judgeHashes() {
	last := map[string]map[string]string{}
	for _, e := range j.events {
		if e.Method != "HASH" {
			continue
		}
		want, known := last[e.Who]
		if delete(last, e.Who); e.Err != "" {
			j.expect(j.mayRefuseRedis(e), P(70), "a sound node refused a Redis command", redisEvidence(e))
			continue
		}
		last[e.Who] = map[string]string{}
		for pair := range slices.Chunk(strings.Fields(e.Note), 2) {
			last[e.Who][pair[0]] = pair[len(pair)-1]
		}
		if !known {
			continue
		}
		command, _, _ := strings.Cut(e.Body, ";")
		switch words := strings.Fields(command); words[0] {
		case "HSET":
			want[words[2]] = words[3]
		case "HSETNX":
			want[words[2]] = cmp.Or(want[words[2]], words[3])
		case "HINCRBY":
			want["n"] = fmt.Sprint(number(json.Number(want["n"])) + number(json.Number(words[3])))
		case "HDEL":
			delete(want, words[2])
		case "DEL":
			clear(want)
		}
		j.expect(maps.Equal(last[e.Who], want), P(70, 25), "the only writer of a hash read something other than it wrote", redisEvidence(e), "expected", want)
	}
}

func (j *judge) judgeRedis() {
	acked, sent, lost := map[string]int64{}, map[string]int64{}, map[string]bool{}
	for _, e := range j.events {
		if e.Kind != "redis" || e.Method == "HASH" {
			continue
		}
		refused := strings.HasPrefix(e.Err, "-")
		lost[e.Who] = j.next(e.Node, e.T0, "wipe", "restore") != nil
		evidence := redisEvidence(e)
		switch {
		case e.Method == "SPOILT":
			j.expect(e.Err != "", P(70), "a Redis transaction with a failing command was taken", evidence)
		case e.Err != "":
			j.expect(j.mayRefuseRedis(e), P(70), "a sound node refused a Redis transaction", evidence)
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
