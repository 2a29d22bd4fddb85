package check

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/lab/check/history"
)

// A hasher is a client that speaks Redis. It uses Own keys, and records each exchange as the HTTP
// request that docs/redis.md says it means. So the same rules judge it, and HTTP reads see its keys too.
//
// Redis has no Idempotency-Key, so a write in doubt cannot be sent again. When a connection
// fails, the hasher therefore leaves its keys alone for good, and goes on under a new name.
type hasher struct {
	*writer
	addr, stem  string
	connections int
	conn        *redisConn
	lastKey     string // that it wrote, under any name
}

func (r *round) newHasher(node int) *hasher {
	w := r.newWriter(node, redisClient)
	return &hasher{writer: w, addr: r.redis[node], stem: w.name, lastKey: w.ownKey(0)}
}

func (h *hasher) step(context.Context) {
	if h.conn != nil {
		h.edit()
	}
	h.read(h.lastKey)
}

// edit makes a lone command's write, or a transaction's.
func (h *hasher) edit() {
	var edits []object
	var commands [][]string
	for _, i := range h.rand.Perm(ownKeys)[:1+2*h.rand.IntN(2)] {
		h.sent++
		key, n, field := h.ownKey(i), strconv.Itoa(h.sent), fmt.Sprint("f", h.rand.IntN(3))
		op, doc := "patch", object{"n": h.sent}
		switch h.rand.IntN(8) {
		case 0:
			op, doc = "delete", nil
			commands = append(commands, []string{"DEL", key})
		case 1:
			doc[field], doc["count"] = nil, nil
			commands = append(commands, []string{"HSET", key, "n", n}, []string{"HDEL", key, field, "count"})
		case 2, 3, 4:
			doc[field] = "0" + n // which must stay a string
			commands = append(commands, []string{"HSET", key, "n", n, field, "0" + n})
		default:
			by := 1 + h.rand.IntN(1000)
			op, doc = "increment", object{"count": by}
			commands = append(commands, []string{"HINCRBY", key, "count", strconv.Itoa(by)})
		}
		edits = append(edits, object{"op": op, "key": key, "doc": doc})
		h.lastKey = key
	}
	if len(commands) > 1 {
		commands = slices.Concat([][]string{{"MULTI"}}, commands, [][]string{{"EXEC"}})
	}
	h.call(history.Call{
		Method: http.MethodPost, Path: "/v1/batch", Body: []byte(history.Canonical(object{"edits": edits})), Redis: commands,
		Header: map[string]string{"Idempotency-Key": fmt.Sprint(h.name, "/", h.sent)}, // it only names the write in the record
	}, func(any) (int, object) {
		return http.StatusOK, object{"change": h.name + "-0"} // one connection's writes have one writer
	})
}

func (h *hasher) read(key string) {
	h.call(history.Call{Method: http.MethodGet, Path: "/v1/docs/" + key, Redis: [][]string{{"HGETALL", key}}}, func(reply any) (int, object) {
		doc := object{}
		for name, text := range pairs(reply) {
			doc[name] = text
			if n, err := strconv.ParseInt(text, 10, 64); err == nil && strconv.FormatInt(n, 10) == text {
				doc[name] = n
			}
		}
		if len(doc) == 0 {
			return http.StatusNotFound, object{} // these keys never hold an empty document
		}
		return http.StatusOK, object{"doc": doc}
	})
}

// call sends c's commands and records the outcome. meaning turns the last reply into a status and an answer.
func (h *hasher) call(c history.Call, meaning func(reply any) (int, object)) {
	c.Start = h.now()
	replies, err := h.exchange(append(slices.Clone(c.Redis), []string{"TIDELINE.VIEW"}))
	c.Node, c.Client, c.End = h.node, h.name, h.now()
	var answer object
	if refusal, refused := errors.AsType[redisError](err); refused {
		c.Status, answer = refusal.meaning()
	} else if err != nil {
		c.Error = err.Error()
	} else {
		view := pairs(replies[len(c.Redis)])
		stale := view["stale"] == "1"
		c.Status, answer = meaning(replies[len(c.Redis)-1])
		maps.Copy(answer, object{"epoch": object{"number": json.Number(view["epoch"]), "hash": view["hash"]}, "stale": stale})
		c.AnswerHeader = map[string]string{"Tideline-Epoch": view["epoch"], "Tideline-Epoch-Hash": view["hash"], "Tideline-Stale": strconv.FormatBool(stale)}
	}
	if answer != nil {
		c.Answer = []byte(history.Canonical(answer))
	}
	h.record(history.Line{Call: &c})
	if err != nil {
		h.hangUp()
	}
}

func (h *hasher) exchange(commands [][]string) (replies []any, err error) {
	if h.conn == nil {
		if h.conn, err = dialRedis(h.addr); err != nil {
			return nil, err
		}
		h.connections++
		h.name = fmt.Sprint(h.stem, h.connections)
	}
	return h.conn.pipeline(commands)
}

func (h *hasher) hangUp() {
	if h.conn != nil {
		h.conn.Close()
		h.conn = nil
	}
}

// A redisError is an error reply.
type redisError string

func (e redisError) Error() string { return string(e) }

// meaning returns the status and the problem that HTTP would have answered.
func (e redisError) meaning() (int, object) {
	status, code := http.StatusServiceUnavailable, "unavailable"
	switch text := string(e); {
	case strings.HasPrefix(text, "LOADING"):
		code = "joining"
	case !strings.HasPrefix(text, "TRYAGAIN"):
		status, code = http.StatusInternalServerError, "unexpected"
	case strings.Contains(text, "repairing"):
		code = "repairing"
	}
	return status, object{"code": code, "detail": string(e)}
}

// A redisConn speaks version 2 of the protocol. A reply is a string, nil, a redisError or a list of replies.
type redisConn struct {
	net.Conn
	in *bufio.Reader
}

func dialRedis(addr string) (*redisConn, error) {
	conn, err := net.DialTimeout("tcp", addr, requestTimeout)
	if err != nil {
		return nil, err
	}
	return &redisConn{conn, bufio.NewReader(conn)}, nil
}

// pipeline sends the commands together. It returns a reply for each, and the first that is an error.
func (c *redisConn) pipeline(commands [][]string) (replies []any, err error) {
	var out []byte
	for _, words := range commands {
		out = fmt.Appendf(out, "*%d\r\n", len(words))
		for _, word := range words {
			out = fmt.Appendf(out, "$%d\r\n%s\r\n", len(word), word)
		}
	}
	if err := c.SetDeadline(time.Now().Add(requestTimeout)); err != nil {
		return nil, err
	}
	if _, err := c.Write(out); err != nil {
		return nil, err
	}
	if replies, err = c.receiveMany(len(commands)); err != nil {
		return nil, err
	}
	for _, reply := range replies {
		if refusal, refused := reply.(redisError); refused {
			return replies, refusal
		}
	}
	return replies, nil
}

func (c *redisConn) receiveMany(n int) (replies []any, err error) {
	replies = make([]any, n)
	for i := 0; i < n && err == nil; i++ {
		replies[i], err = c.receive()
	}
	return replies, err
}

func (c *redisConn) receive() (any, error) {
	line, err := c.in.ReadString('\n')
	if err != nil {
		return nil, err
	}
	kind, text := line[0], strings.TrimSuffix(line[1:], "\r\n")
	size, err := strconv.Atoi(text)
	switch {
	case kind == '+' || kind == ':':
		return text, nil
	case kind == '-':
		return redisError(text), nil
	case kind != '$' && kind != '*' || err != nil || size > maxAnswerBytes:
		return nil, fmt.Errorf("not a Redis reply: %q", line)
	case size < 0:
		return nil, nil
	case kind == '*':
		return c.receiveMany(size)
	}
	bulk := make([]byte, size+len("\r\n"))
	_, err = io.ReadFull(c.in, bulk)
	return string(bulk[:size]), err
}

// pairs reads a reply that lists names and values in turn.
func pairs(reply any) map[string]string {
	list, _ := reply.([]any)
	out := map[string]string{}
	for i := 0; i+1 < len(list); i += 2 {
		out[fmt.Sprint(list[i])] = fmt.Sprint(list[i+1])
	}
	return out
}
