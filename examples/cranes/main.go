// Cranes shows two depots competing for crane holds through an outage.
//
// depot.go is the application, and needs only package client. This file is the
// stage: it starts three nodes, cuts one off, and narrates. See docs/applications.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

func main() {
	binary := flag.String("tideline", "bin/tideline", "the tideline `executable`")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := run(ctx, *binary, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, binary string, out io.Writer) error {
	dir, err := os.MkdirTemp("", "tideline-cranes-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	ctx, cancel := context.WithTimeout(ctx, 4*time.Minute)
	defer cancel()
	s, err := swarm.Start(ctx, swarm.Config{Binary: binary, Dir: dir, Nodes: 3})
	if err != nil {
		return err
	}
	defer s.Close()

	st := stage{out: out}
	st.ctx, st.stop = context.WithCancelCause(ctx)
	defer st.stop(nil)
	st.play(s)
	return context.Cause(st.ctx)
}

// stage tells the story. The first error ends its context, and so all later steps.
type stage struct {
	ctx  context.Context
	stop context.CancelCauseFunc
	out  io.Writer
}

func (st stage) play(s *swarm.Swarm) {
	all := s.Nodes()
	mainland, island := all[:2], all[2:]
	one := depot{mainland[0].Name, client.New(mainland[0].URL)}
	three := depot{island[0].Name, client.New(island[0].URL)}
	losses := st.watch(three)

	st.say("%s is the home of its own quay cranes. Every answer about those is final.", three.name)
	_, err := three.node.OpenHome(st.ctx, three.name)
	st.check(err)
	st.check(swarm.Converge(st.ctx, all))
	st.reserve(one, three, "quay-1", "Ada")
	st.reserve(three, three, "quay-1", "Bergen")

	st.say("%s loses its link, and goes on granting them.", three.name)
	s.Cut(island...)
	st.await(island, true)
	st.check(swarm.Until(st.ctx, mainland, func(ctx context.Context) error {
		if zones, err := one.node.Homes(ctx); len(zones) == 0 || zones[0].State != api.ZoneUnreachable {
			return errors.Join(errors.New("the mainland has yet to notice"), err)
		}
		return nil
	}))
	st.reserve(three, three, "quay-2", "Bergen")
	st.reserve(one, three, "quay-2", "Cato")

	st.say("The floating cranes have no home. Any depot can claim one, but only provisionally.")
	st.hold(three, "crane-7", "Bergen")
	st.hold(three, "crane-8", "Brage")
	st.hold(one, "crane-7", "Ada")
	st.await(mainland, false)
	st.read(three, "crane-7")
	st.read(one, "crane-7")

	st.say("The majority commits an epoch, which makes its claim final.")
	st.compact(mainland)
	st.read(one, "crane-7")

	st.say("The link returns.")
	s.Heal(island...)
	select {
	case entry := <-losses:
		st.say("  %s's watch: %s on %s, held back: %s", three.name, entry.Reason, entry.Key, entry.Doc)
	case <-st.ctx.Done():
	}
	st.check(swarm.Converge(st.ctx, all))
	st.await(all, false)
	st.read(three, "crane-7")
	st.read(one, "crane-8")

	st.say("%s finds its ship another crane, and discards the lost claim.", three.name)
	st.hold(three, "crane-7", "Bergen")
	st.hold(three, "crane-9", "Bergen")
	for entry, err := range three.node.Quarantine(st.ctx) {
		if err == nil {
			_, err = three.node.Discard(st.ctx, entry.ID)
		}
		st.check(err)
	}

	st.say("The next epoch makes the rest final.")
	st.check(swarm.Converge(st.ctx, all))
	st.compact(all)
	for _, crane := range []string{"crane-7", "crane-8", "crane-9"} {
		st.read(three, crane)
	}
}

func (st stage) check(err error) {
	if err != nil {
		st.stop(err)
	}
}

func (st stage) say(format string, args ...any) {
	if st.ctx.Err() == nil {
		fmt.Fprintf(st.out, format+"\n", args...)
	}
}

func (st stage) reserve(d, owner depot, crane, ship string) {
	answer, err := d.reserve(st.ctx, owner.name, crane, ship)
	st.check(err)
	st.say("  %s asks for %s: %s", d.name, crane, answer)
}

func (st stage) hold(d depot, crane, ship string) {
	held, err := d.hold(st.ctx, crane, ship)
	st.check(err)
	st.say("  %s asks for %s: granted=%t", d.name, crane, held)
}

func (st stage) read(d depot, crane string) {
	text, err := d.describe(st.ctx, crane)
	st.check(err)
	st.say("  %s reads %s: %s", d.name, crane, text)
}

// watch starts the depot's watch, and delivers its first loss.
func (st stage) watch(d depot) <-chan api.QuarantineEntry {
	ready, losses := make(chan struct{}), make(chan api.QuarantineEntry, 1)
	go func() {
		st.check(d.watchLosses(st.ctx, func() { close(ready) }, func(entry api.QuarantineEntry) {
			select {
			case losses <- entry:
			default:
			}
		}))
	}()
	select {
	case <-ready:
	case <-st.ctx.Done():
	}
	return losses
}

func (st stage) await(nodes []*swarm.Node, stale bool) {
	st.check(swarm.Await(st.ctx, nodes, func(s api.Status) bool { return s.Stale == stale }))
}

func (st stage) compact(nodes []*swarm.Node) {
	_, err := swarm.Compact(st.ctx, nodes)
	st.check(err)
	st.await(nodes, false)
}
