package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

const devURLUsage = "the API of any node of the dev swarm"

func linkCommand(verb, short string) *cobra.Command {
	cmd := &cobra.Command{Use: verb + " NAME...", Short: short, Args: cobra.MinimumNArgs(1)}
	node := cmd.Flags().String("url", "http://"+defaultAPI, devURLUsage)
	return command(cmd, func(ctx context.Context, c *call) error {
		links, err := changeLinks(ctx, *node, c.args, verb, nil)
		if err != nil {
			return err
		}
		return c.result(links, "cut off now: %s", cmp.Or(strings.Join(links.Cut, ", "), "nobody"))
	})
}

func slowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "slow NAME...",
		Short:   "Give nodes of a running dev swarm a thin, long link",
		Long:    "Give nodes of a running dev swarm a thin, long link. It stays so through a cut and a heal, and loses no packets.",
		Example: "  tideline dev slow leaf-1\n  tideline dev slow leaf-1 --rate 0 --round-trip 0     # as fast as the machine again",
		Args:    cobra.MinimumNArgs(1),
	}
	node := cmd.Flags().String("url", "http://"+defaultAPI, devURLUsage)
	rate := linkRate(512_000 / 8)
	cmd.Flags().Var(&rate, "rate", "the link's speed in each direction, such as 64kbit; 0 for no limit")
	roundTrip := cmd.Flags().Duration("round-trip", 600*time.Millisecond, "the time to any other node and back")
	return command(cmd, func(ctx context.Context, c *call) error {
		link := swarm.Link{DownBytesPerSec: int64(rate), UpBytesPerSec: int64(rate), RoundTrip: *roundTrip}
		body, _ := json.Marshal(link) // numbers always encode
		if _, err := changeLinks(ctx, *node, c.args, "slow", body); err != nil {
			return err
		}
		return c.result(link, "%s: rate %s, round trip %v", strings.Join(c.args, ", "), &rate, *roundTrip)
	})
}

func changeLinks(ctx context.Context, node string, names []string, verb string, body []byte) (links swarm.Links, err error) {
	for i := 0; i < len(names) && err == nil; i++ {
		err = changeLink(ctx, strings.TrimRight(node, "/")+swarm.LinksPath+"/"+url.PathEscape(names[i])+"/"+verb, body, &links)
	}
	return links, err
}

func changeLink(ctx context.Context, target string, body []byte, into *swarm.Links) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, target, bytes.NewReader(body))
	if err != nil {
		return usageError{err}
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return fmt.Errorf("%w: %w", client.ErrUnreachable, err)
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusOK {
		return json.NewDecoder(resp.Body).Decode(into)
	}
	problem := new(api.Error)
	if json.NewDecoder(resp.Body).Decode(problem) != nil || problem.Code == api.CodeUnknownRoute {
		return usagef("that node was not started by `tideline dev`")
	}
	return problem
}
