package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
)

func putCommand() *cobra.Command {
	return editCommand("put", "Replace or create a document", `crane/7 '{"status": "idle"}'`, (*client.Client).Put)
}

func patchCommand() *cobra.Command {
	return editCommand("patch", "Change some fields of a document; null removes one", `crane/7 '{"status": "held"}'`, (*client.Client).Patch)
}

func incrementCommand() *cobra.Command {
	var cmd *cobra.Command
	var floor int64
	increment := func(c *client.Client, ctx context.Context, key string, amounts any, opts ...client.WriteOption) (api.Receipt, error) {
		if cmd.Flags().Changed("min") {
			opts = append(opts, client.Min(floor))
		}
		return c.Increment(ctx, key, amounts, opts...)
	}
	cmd = editCommand("increment", "Add to counters in a document", `crane/7 '{"moves": 1}'`, increment)
	cmd.Flags().Int64Var(&floor, "min", 0, "in a zone, write only if every counter named would end at or above this `floor`")
	return cmd
}

type editMethod func(*client.Client, context.Context, string, any, ...client.WriteOption) (api.Receipt, error)

func editCommand(name, short, example string, edit editMethod) *cobra.Command {
	var ttl ttlFlag
	cmd := writeCommand(&cobra.Command{
		Use:     name + " KEY [JSON]",
		Short:   short,
		Long:    short + ".\nWithout JSON, or with -, the object is read from standard input.",
		Example: "  tideline " + name + " " + example,
		Args:    cobra.RangeArgs(1, 2),
	}, func(ctx context.Context, c *call, opts []client.WriteOption) (_ api.Receipt, err error) {
		doc := json.RawMessage(c.optional(1, "-"))
		if string(doc) == "-" {
			doc, err = io.ReadAll(c.stdin)
			if err != nil {
				return api.Receipt{}, fmt.Errorf("read standard input: %w", err)
			}
		}
		if err := json.Unmarshal(doc, new(json.RawMessage)); err != nil {
			return api.Receipt{}, usagef("the document is not JSON: %w", err)
		}
		return edit(c.node, ctx, c.args[0], doc, append(opts, ttl.options...)...)
	})
	cmd.Flags().Var(&ttl, "ttl", "make the document expire after this `time`, such as 30s; never takes its deadline away")
	return cmd
}

// ttlFlag is the value of --ttl.
type ttlFlag struct {
	text    string
	options []client.WriteOption
}

func (f *ttlFlag) String() string { return f.text }
func (f *ttlFlag) Type() string   { return "time" }

func (f *ttlFlag) Set(text string) error {
	f.text = text
	if api.TTL(text) == api.Persist {
		f.options = []client.WriteOption{client.Persist()}
		return nil
	}
	d, err := time.ParseDuration(text)
	f.options = []client.WriteOption{client.TTL(d)}
	return err
}

func deleteCommand() *cobra.Command {
	return writeCommand(&cobra.Command{
		Use:   "delete KEY",
		Short: "Delete a document",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, c *call, opts []client.WriteOption) (api.Receipt, error) {
		return c.node.Delete(ctx, c.args[0], opts...)
	})
}

// writeCommand gives cmd the flags that all writes have, and prints the receipt.
func writeCommand(cmd *cobra.Command, write func(context.Context, *call, []client.WriteOption) (api.Receipt, error)) *cobra.Command {
	flags := cmd.Flags()
	ifMatch := flags.String("if-match", "", "write only if the document has this `version`")
	ifAbsent := flags.Bool("if-absent", false, "write only if there is no such document")
	terms := addWriteTerms(flags)
	return clientCommand(cmd, func(ctx context.Context, c *call) error {
		opts := terms.options()
		if flags.Changed("if-match") { // an unset shell variable must not drop the condition
			opts = append(opts, client.IfMatch(*ifMatch))
		}
		if *ifAbsent {
			opts = append(opts, client.IfAbsent())
		}
		receipt, err := write(ctx, c, opts)
		if err != nil {
			return err
		}
		if receipt.Stale && !receipt.Final {
			c.notef("Stale: the write is durable here, and will spread once this node is current.")
		}
		return cmp.Or(printReceipt(c, receipt), terms.check(receipt.Copies))
	})
}

// writeTerms is the flags that a write of a file has too.
type writeTerms struct {
	flags  *pflag.FlagSet
	once   *string
	copies *int
	wait   *time.Duration
	actor  *string
}

func addWriteTerms(flags *pflag.FlagSet) writeTerms {
	// Makes a write safe to run again. Off because only the caller knows which runs are the same write. Set it in scripts
	// that retry, above all for increments. The gain has not been measured. See
	// journal/106-a-repeat-after-the-keys-are-lost.md.
	once := flags.String("idempotency-key", "", "run again with the same `key`, the write takes effect once")
	// Makes a write outlast its depot's disk. Off because it waits for other depots, which a cut-off one cannot reach. Set
	// it for a write that could not be made again. Neither the gain nor the wait has been measured. See
	// journal/85-copies-sessions-and-tokens.md.
	copies := flags.Int("copies", 0, "wait until this `many` depots have the write on disk")
	wait := flags.Duration("copies-wait", api.DefaultWait, "how long to wait for --copies")
	actor := flags.String("actor", "", "the `name` of whom the write is for, in its record of history")
	return writeTerms{flags, once, copies, wait, actor}
}

func (t writeTerms) options() (opts []client.WriteOption) {
	if t.flags.Changed("idempotency-key") {
		opts = append(opts, client.IdempotencyKey(*t.once))
	}
	if *t.actor != "" {
		opts = append(opts, client.Actor(*t.actor))
	}
	if *t.copies != 0 {
		opts = append(opts, client.Copies(*t.copies, *t.wait))
	}
	return opts
}

func (t writeTerms) check(copies int) error {
	if copies < *t.copies {
		return fmt.Errorf("the write stands, but only %d of %d depots are known to have it: %w", copies, *t.copies, context.DeadlineExceeded)
	}
	return nil
}

func printReceipt(c *call, receipt api.Receipt) error {
	var version, final string
	if receipt.Version != "" {
		version = "version " + receipt.Version + ", "
	}
	if receipt.Final {
		final = ", final"
	}
	return c.result(receipt, "ok: %sepoch %d%s", version, receipt.Epoch.Number, final)
}
