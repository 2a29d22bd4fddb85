package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
)

func ruleCommand() *cobra.Command {
	list := clientCommand(&cobra.Command{
		Use:   "list",
		Short: "List the rules, and the sites that each waits for",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, c *call) error {
		return printList(c, listed(c.node.Rules(ctx)), "NAME\tPREFIX\tCREATE ONLY\tWAITING FOR\tREQUIRE", func(r api.Rule) []string {
			return []string{r.Name, r.Prefix, yesNo(r.CreateOnly), describeWaiting(r), brief(r.Require)}
		})
	})
	drop := dropCommand("Drop a rule from every node", (*client.Client).DeleteRule)
	return parentCommand("rule", "Refuse writes that would leave a document invalid", setRuleCommand(), list, showRuleCommand(), violationsCommand(), drop)
}

func setRuleCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "set NAME PREFIX [SELECTOR]",
		Short:   "Set a rule for the whole swarm, or change one",
		Long:    "Set a rule for the whole swarm, or change one. After each write, a document under the prefix must match the selector.",
		Example: `  tideline rule set manifests manifest/ '{"kg": {"$type": "number"}}'` + "\n  tideline rule set audit audit/ --create-only",
		Args:    cobra.RangeArgs(2, 3),
	}
	createOnly := cmd.Flags().Bool("create-only", false, "forbid edits and deletes")
	return clientCommand(cmd, func(ctx context.Context, c *call) error {
		spec := api.RuleSpec{Prefix: c.args[1], CreateOnly: *createOnly}
		if len(c.args) > 2 {
			if err := json.Unmarshal([]byte(c.args[2]), &spec.Require); err != nil {
				return usagef("the selector is not JSON: %w", err)
			}
		}
		r, err := c.node.PutRule(ctx, c.args[0], spec)
		if err != nil {
			return err
		}
		return c.result(r, "set %s; waiting for %s", r.Name, describeWaiting(r))
	})
}

func showRuleCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "show NAME",
		Short: "Show a rule and the sites that it waits for, and count its violations",
		Args:  cobra.ExactArgs(1),
	}
	wait := cmd.Flags().Bool("wait", false, "first wait until every site enforces it, and this node holds their earlier writes")
	return clientCommand(cmd, func(ctx context.Context, c *call) error {
		if *wait {
			if err := awaitSettled(ctx, c, c.args[0]); err != nil {
				return err
			}
		}
		r, err := c.node.Rule(ctx, c.args[0])
		if err != nil {
			return err
		}
		violations := "not counted, since the token is for only some of its keys"
		if r.Violations != nil {
			violations = fmt.Sprint(*r.Violations)
		}
		c.noteIfStale(r.View)
		return c.result(r, "prefix       %s\nrequire      %s\ncreate only  %s\nwaiting for  %s\nviolations   %s",
			printable(r.Prefix), cmp.Or(string(r.Require), "{}"), yesNo(r.CreateOnly), describeWaiting(r), violations)
	})
}

func awaitSettled(ctx context.Context, c *call, name string) error {
	for noted := time.Now(); ; {
		r, err := c.node.RuleUncounted(ctx, name)
		switch {
		case err != nil || r.Settled:
			return err
		case r.WaitingFor == nil:
			return usagef("a partial leaf cannot tell which sites a rule waits for; ask a depot")
		case time.Since(noted) >= progressEvery:
			noted = time.Now()
			c.notef("waiting for %s", describeWaiting(r))
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Second):
		}
	}
}

func describeWaiting(r api.Rule) string {
	switch {
	case r.Settled:
		return "nobody"
	case r.WaitingFor == nil:
		return "unknown at a partial leaf"
	}
	return someNames(r.WaitingFor)
}

func violationsCommand() *cobra.Command {
	var limit int
	var first string
	cmd := clientCommand(&cobra.Command{
		Use:   "violations NAME [PREFIX]",
		Short: "List the documents that break a rule",
		Args:  cobra.RangeArgs(1, 2),
	}, func(ctx context.Context, c *call) error {
		return printDocs(c, first, limit, func(after string, limit int) (api.Page, error) {
			return c.node.ViolationsPage(ctx, c.args[0], api.Query{Prefix: c.optional(1, ""), After: after, Limit: limit})
		})
	})
	cmd.Flags().StringVar(&first, "after", "", "start just past this `key`")
	cmd.Flags().IntVar(&limit, "limit", 0, "the most documents to list (default all)")
	return cmd
}
