// Command rig runs a swarm of real nodes for the console's browser test, and
// plays the network between them.
//
//	rig BINARY DIR NODES LEAVES
//
// It prints the nodes' URLs as one line of JSON. Then it obeys one command for
// each line of its input, printing "ok" after each, and ends with that input.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

// patience bounds the start, and each command.
const patience = 2 * time.Minute

// command is a line of input. It acts on the nodes with these indexes.
type command struct {
	Do          string
	Nodes       []int
	BytesPerSec int64    // for "shape"; zero lifts the limit
	RoundTripMs int      // likewise
	Args        []string // for "start"
}

func main() {
	if err := run(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func run(args []string) error {
	if len(args) != 4 {
		return fmt.Errorf("usage: rig BINARY DIR NODES LEAVES")
	}
	size, err := strconv.Atoi(args[2])
	leaves, leavesErr := strconv.Atoi(args[3])
	if err := errors.Join(err, leavesErr); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	s, err := swarm.Start(ctx, swarm.Config{Binary: args[0], Dir: args[1], Nodes: size, Leaves: leaves})
	if err != nil {
		return err
	}
	defer s.Close()
	var urls []string
	for _, n := range s.Nodes() {
		urls = append(urls, n.URL)
	}
	if err := json.NewEncoder(os.Stdout).Encode(urls); err != nil {
		return err
	}
	lines := bufio.NewScanner(os.Stdin)
	for lines.Scan() {
		if err := obey(s, lines.Bytes()); err != nil {
			return fmt.Errorf("%s: %w", lines.Bytes(), err)
		}
		fmt.Println("ok")
	}
	return lines.Err()
}

func obey(s *swarm.Swarm, line []byte) (err error) {
	var c command
	if err := json.Unmarshal(line, &c); err != nil {
		return err
	}
	var nodes []*swarm.Node
	for _, i := range c.Nodes {
		nodes = append(nodes, s.Nodes()[i])
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	switch c.Do {
	case "cut":
		s.Cut(nodes...)
	case "heal":
		s.Heal(nodes...)
	case "shape":
		if len(nodes) == 0 {
			nodes = s.Nodes()
		}
		for _, n := range nodes {
			n.Shape(swarm.Link{DownBytesPerSec: c.BytesPerSec, UpBytesPerSec: c.BytesPerSec, RoundTrip: time.Duration(c.RoundTripMs) * time.Millisecond})
		}
	case "compact":
		_, err = swarm.Compact(ctx, nodes)
	case "converge":
		err = swarm.Converge(ctx, nodes)
	case "stop":
		err = nodes[0].Stop(ctx)
	case "start":
		nodes[0].Args = c.Args
		err = nodes[0].Start(ctx)
	default:
		err = fmt.Errorf("unknown command")
	}
	return err
}
