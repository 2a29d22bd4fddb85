package swarm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

const pollEvery = 25 * time.Millisecond

// Until calls check until it returns nil. It gives up if one of the nodes
// crashes, or when ctx ends, and then says what was still wrong.
func Until(ctx context.Context, nodes []*Node, check func(context.Context) error) error {
	var wrong error
	for {
		for _, n := range nodes {
			if err := n.Crashed(); err != nil {
				return err
			}
		}
		err := check(ctx)
		if err == nil {
			return nil
		}
		if wrong == nil || ctx.Err() == nil {
			wrong = err // and not merely that time ran out
		}
		select {
		case <-time.After(pollEvery):
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", context.Cause(ctx), wrong)
		}
	}
}

// Settle waits until the nodes are on one epoch and hold the same changes,
// which they will only once writes stop.
func Settle(ctx context.Context, nodes []*Node) error {
	return Until(ctx, nodes, func(ctx context.Context) error {
		return agree(ctx, nodes, func(ctx context.Context, n *Node) (string, error) {
			status, err := n.Client.Status(ctx)
			if err != nil {
				return "", err
			}
			return fmt.Sprintf("epoch %d (%s) and clock %s", status.Epoch.Number, status.Epoch.Hash, status.Clock), nil
		})
	})
}

// Converge waits as Settle does. It returns an error unless nodes that hold the same changes have equal digests at once.
// A node may write by itself meanwhile, as when it completes a put that raced a delete. They must then settle again.
func Converge(ctx context.Context, nodes []*Node) error {
	for {
		if err := Settle(ctx, nodes); err != nil {
			return err
		}
		before, err := clocksOf(ctx, nodes)
		if err != nil {
			return err
		}
		mismatch := agreeOnDigest(ctx, nodes)
		if !errors.Is(mismatch, errDiffer) {
			return mismatch
		}
		after, err := clocksOf(ctx, nodes)
		if err != nil || len(slices.Compact(append(before, after...))) == 1 {
			return errors.Join(mismatch, err)
		}
	}
}

func clocksOf(ctx context.Context, nodes []*Node) (clocks []string, _ error) {
	for _, n := range nodes {
		status, err := n.Client.Status(ctx)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", n.Name, err)
		}
		clocks = append(clocks, fmt.Sprint(status.Clock))
	}
	return clocks, nil
}

func agreeOnDigest(ctx context.Context, nodes []*Node) error {
	return agree(ctx, nodes, func(ctx context.Context, n *Node) (string, error) {
		digest, err := n.Client.DigestWithExpired(ctx)
		if err != nil {
			return "", err
		}
		return "digest " + digest.Digest, nil
	})
}

var errDiffer = errors.New("the nodes differ")

func agree(ctx context.Context, nodes []*Node, ask func(context.Context, *Node) (string, error)) error {
	var first string
	for i, n := range nodes {
		answer, err := ask(ctx, n)
		switch {
		case err != nil:
			return fmt.Errorf("%s: %w", n.Name, err)
		case i == 0:
			first = answer
		case answer != first:
			return fmt.Errorf("%w: %s has %s, but %s has %s", errDiffer, nodes[0].Name, first, n.Name, answer)
		}
	}
	return nil
}

// Await waits until each node's status satisfies ok.
func Await(ctx context.Context, nodes []*Node, ok func(api.Status) bool) error {
	return Until(ctx, nodes, func(ctx context.Context) error {
		for _, n := range nodes {
			status, err := n.Client.Status(ctx)
			if err != nil {
				return fmt.Errorf("%s: %w", n.Name, err)
			}
			if !ok(status) {
				return fmt.Errorf("%s is still %s on epoch %d, with peers %v", n.Name, status.State, status.Epoch.Number, status.Neighbours)
			}
		}
		return nil
	})
}

// Compact has the first of the nodes compact, and waits until all of them have
// the new epoch. It asks again while they have yet to find their quorum.
func Compact(ctx context.Context, nodes []*Node) (api.Epoch, error) {
	var epoch api.Epoch
	var failure error
	err := Until(ctx, nodes, func(ctx context.Context) error {
		if epoch, failure = nodes[0].Client.Compact(ctx); api.CodeOf(failure) == api.CodeNoQuorum {
			return failure
		}
		return nil
	})
	if err == nil {
		err = failure
	}
	if err != nil {
		return epoch, fmt.Errorf("compact on %s: %w", nodes[0].Name, err)
	}
	return epoch, Await(ctx, nodes, func(s api.Status) bool { return s.Epoch.Number >= epoch.Number })
}

// EnlistVoters compacts until an epoch names every node, as it now runs, as a
// voter. Nodes that have joined or restarted count for less until then.
func (s *Swarm) EnlistVoters(ctx context.Context) error {
	if err := Await(ctx, s.Depots(), func(s api.Status) bool { return s.State == api.StateCurrent }); err != nil {
		return err
	}
	return Until(ctx, s.Depots(), func(ctx context.Context) error {
		if err := Settle(ctx, s.Depots()); err != nil {
			return err
		}
		if _, err := Compact(ctx, s.Depots()); err != nil {
			return err
		}
		status, err := s.nodes[0].Client.Status(ctx)
		if err == nil && len(status.Voters) < len(s.Depots()) {
			return fmt.Errorf("the only voters are %v", status.Voters)
		}
		return err
	})
}
