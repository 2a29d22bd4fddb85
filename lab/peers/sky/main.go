// Sky makes network namespaces, and joins them by satellite links of package link. Those that stay
// come first, and a cut takes the others away, each by itself. If there is only one of those, it can only dial out.
//
// It prints one line of JSON that describes the ends. Then it reads the
// commands "cut", "heal" and "count", one to a line, and answers each
// with the bytes that each end has received. The link is perfect until it is
// first healed. Sky ends when its input does.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"

	"github.com/tidewater-freight/tideline/lab/bench/link"
)

// An end is what a replica needs to know of its namespace.
type end struct {
	Namespace string     `json:"namespace"` // a path for nsenter
	Address   netip.Addr `json:"address"`
	// ClientPort is on this machine's loopback. It leads to the API's port inside.
	ClientPort int `json:"clientPort"`
}

func main() {
	name := flag.String("link", "leo", "none, leo or geo")
	api := flag.String("api", "127.0.0.1:7400", "where each replica serves its clients, inside its namespace")
	stay := flag.Int("stay", 1, "how many ends stay in touch")
	away := flag.Int("away", 1, "how many go away")
	flag.Parse()
	if err := run(*name, *api, *stay, *away); err != nil {
		fmt.Fprintln(os.Stderr, "sky:", err)
		os.Exit(1)
	}
}

func run(name, api string, stay, away int) error {
	shape, ok := link.Named[name]
	if !ok {
		return fmt.Errorf("no link is called %q", name)
	}
	ports, ends := make([]*link.Port, stay+away), make([]end, stay+away)
	var peers []netip.AddrPort
	for i := range ports {
		port, err := link.Open(i, "127.0.0.1:0")
		if err != nil {
			return err
		}
		clients, err := net.Listen("tcp4", "127.0.0.1:0")
		if err != nil {
			return err
		}
		go forward(clients, port, api)
		ports[i] = port
		ends[i] = end{port.Namespace(), link.Addr(i), clients.Addr().(*net.TCPAddr).Port}
		peers = append(peers, netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port.UDPPort()))
	}
	for i, port := range ports {
		port.Change(func(c *link.Conditions) { c.Peers, c.DialOnly = peers, i == stay && away == 1 })
	}

	out := json.NewEncoder(os.Stdout)
	if err := out.Encode(map[string]any{"ends": ends, "shape": shape}); err != nil {
		return err
	}
	commands := map[string]func(int, *link.Conditions){
		"cut":   func(i int, c *link.Conditions) { c.Down = i >= stay },
		"heal":  func(_ int, c *link.Conditions) { c.Down, c.Shape = false, shape },
		"count": func(int, *link.Conditions) {},
	}
	lines := bufio.NewScanner(os.Stdin)
	for lines.Scan() {
		alter, ok := commands[lines.Text()]
		if !ok {
			return fmt.Errorf("unknown command %q", lines.Text())
		}
		received := make([]int64, len(ports))
		for i, port := range ports {
			received[i], _ = port.Traffic()
			port.Change(func(c *link.Conditions) { alter(i, c) })
		}
		if err := out.Encode(received); err != nil {
			return err
		}
	}
	return lines.Err()
}

// forward passes each client's connection into the namespace, around the link.
func forward(clients net.Listener, port *link.Port, api string) {
	for {
		client, err := clients.Accept()
		if err != nil {
			return
		}
		go func() {
			defer client.Close()
			server, err := port.Dial(context.Background(), "tcp4", api)
			if err != nil {
				return // the replica is not up yet, and its client will try again
			}
			go func() {
				defer server.Close()
				_, _ = io.Copy(server, client) // the client sees any failure
			}()
			_, _ = io.Copy(client, server)
		}()
	}
}
