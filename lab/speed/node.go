package speed

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"

	"github.com/tidewater-freight/tideline/client"
)

// node is a swarm of one, which compacts only when it is asked to.
type node struct {
	*server
	run    *run
	name   string
	client *client.Client
}

// found makes a node's folder, and says how long that took.
func (r *run) found(name string, args ...string) (*node, Figure, error) {
	n := &node{run: r, name: name}
	if _, err := r.time(nil, nil, r.Binary, "swarm", "enroll", r.path("swarm"), name); err != nil {
		return nil, Figure{}, err
	}
	took, err := r.time(nil, nil, pinned(r.Core, append(n.command("init"), args...)...)...)
	return n, took, err
}

func (n *node) command(verb string) []string {
	return []string{n.run.Binary, verb, "--data", n.run.path(n.name), "--credential", n.run.path("swarm/" + n.name + ".pem")}
}

// start stops the node first, if it is running.
func (n *node) start(cores string) (err error) {
	if err := n.Close(); err != nil {
		return err
	}
	api, _ := n.run.freeAddr()
	peers, _ := n.run.freeAddr()
	n.client = client.New(api, client.WithRetryFor(0))
	ready := func(ctx context.Context) error { _, err := n.client.Epochs(ctx); return err }
	argv := append(n.command("serve"), "--api", api, "--listen", peers, "--compact-every", "0", "--never-put-back")
	n.server, err = n.run.serve(api, ready, pinned(cores, argv...)...)
	return err
}

// Close may be called on a node that has been started again since.
func (n *node) Close() error { return n.server.Close() }

// timeCommand runs a command of the program against the node.
func (n *node) timeCommand(stdout io.Writer, args ...string) (Figure, error) {
	return n.run.time(n.server, stdout, append(append([]string{n.run.Binary}, args...), "--url", "http://"+n.addr)...)
}

// conn is an HTTP client that costs far less than the node does, so that one core of them can keep it busy.
type conn struct {
	net.Conn
	in   *bufio.Reader
	body bytes.Buffer
}

func (n *node) dial() (*conn, error) {
	c, err := net.Dial("tcp", n.addr)
	if err != nil {
		return nil, err
	}
	return &conn{Conn: c, in: bufio.NewReader(c)}, nil
}

// open sends a request such as "GET /v1/status", and refuses any answer but 200.
func (c *conn) open(request string, body []byte) (io.Reader, error) {
	if _, err := fmt.Fprintf(c, "%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", request, len(body), body); err != nil {
		return nil, err
	}
	answer, err := http.ReadResponse(c.in, nil) //nolint:bodyclose // it goes with the connection
	if err != nil {
		return nil, err
	}
	if answer.StatusCode != http.StatusOK {
		problem, _ := io.ReadAll(answer.Body)
		return nil, fmt.Errorf("%s: %s", request, problem)
	}
	return answer.Body, nil
}

// do returns an answer that lasts until the next.
func (c *conn) do(request string, body []byte) ([]byte, error) {
	answer, err := c.open(request, body)
	if err != nil {
		return nil, err
	}
	c.body.Reset()
	_, err = c.body.ReadFrom(answer)
	return c.body.Bytes(), err
}
