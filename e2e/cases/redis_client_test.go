package cases

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"
)

// A redisError is an error reply.
type redisError string

func (e redisError) Error() string { return string(e) }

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
