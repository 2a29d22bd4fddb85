package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/base/quickjson"
)

// defaultAPI is where serve listens for clients, and where they look for it.
const defaultAPI = "127.0.0.1:7400"

// call is one use of a command that prints a result.
type call struct {
	node *client.Client // nil unless it is a clientCommand
	// another makes a client like node for another URL, and another token unless that is empty.
	another func(url, token string, more ...client.Option) *client.Client
	args    []string
	json    bool // print for scripts, not for people
	stdin   io.Reader
	stdout  io.Writer
	stderr  io.Writer
	binary  io.Writer // standard output, for what is not text
}

// command gives cmd the flag --json, and run as its body.
func command(cmd *cobra.Command, run func(context.Context, *call) error) *cobra.Command {
	asJSON := cmd.Flags().Bool("json", false, "print JSON, one value a line")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return run(cmd.Context(), &call{
			args: args, json: *asJSON, stdin: cmd.InOrStdin(), binary: cmd.OutOrStdout(),
			stdout: &harmless{out: cmd.OutOrStdout()}, stderr: &harmless{out: cmd.ErrOrStderr()},
		})
	}
	return cmd
}

// clientCommand is command, with the flags for reaching a node.
func clientCommand(cmd *cobra.Command, run func(context.Context, *call) error) *cobra.Command {
	flags := cmd.Flags()
	url := flags.String("url", "http://"+defaultAPI, "the node's API")
	secret := flags.String("token", "", "an API token; TIDELINE_TOKEN keeps it out of the process list")
	ca := flags.String("ca", "", "a PEM `file` of the authorities to trust for https, instead of the system's")
	retryFor := flags.Duration("retry-for", 3*time.Second, "how long to retry a node that is down or joining")
	after := flags.String("after-change", "", "first wait until the node shows the write with this `change`")
	var cleartext bool
	addCleartextFlag(flags, &cleartext)
	cmd.ValidArgsFunction = cobra.NoFileCompletions
	return command(cmd, func(ctx context.Context, c *call) error {
		transport := client.NewTransport()
		transport.DisableCompression = isOnThisMachine(*url)
		if *ca != "" {
			roots, err := trust(*ca)
			if err != nil {
				return err
			}
			transport.TLSClientConfig = &tls.Config{RootCAs: roots}
		}
		defer transport.CloseIdleConnections()
		opts := []client.Option{client.WithToken(*secret), client.WithRetryFor(*retryFor), client.WithHTTPClient(&http.Client{Transport: transport})}
		opts = append(opts, client.WithBulkJSON(quickjson.Marshal, quickjson.Unmarshal))
		if cleartext {
			opts = append(opts, client.WithCleartextToken())
		}
		c.node = client.New(*url, opts...).After(*after)
		c.another = func(url, token string, more ...client.Option) *client.Client {
			return client.New(url, slices.Concat(opts, more, []client.Option{client.WithToken(cmp.Or(token, *secret))})...)
		}
		return run(ctx, c)
	})
}

var isOnThisMachine = regexp.MustCompile(`^(https?://)?(127\.[\d.]+|localhost|\[::1\])([:/]|$)`).MatchString

func trust(file string) (*x509.CertPool, error) {
	pem, err := os.ReadFile(file)
	if err != nil {
		return nil, usagef("read --ca: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(pem) {
		return nil, usagef("--ca %s holds no PEM certificate", file)
	}
	return roots, nil
}

// notef tells a person something that is not part of the result.
func (c *call) notef(format string, args ...any) {
	if !c.json {
		fmt.Fprintf(c.stderr, format+"\n", args...)
	}
}

func (c *call) noteIfStale(view api.View) {
	if view.Stale {
		c.notef("Stale: this node is behind or cut off. This is its view of epoch %d.", view.Epoch.Number)
	}
}

func (c *call) noteIfPartial(partial bool) {
	if partial {
		c.notef("Partial: this leaf's share has only a part of that prefix.")
	}
}

// openInput opens a file, or standard input for "-".
func openInput(name string, stdin io.Reader) (io.ReadCloser, error) {
	if name == "-" {
		return io.NopCloser(stdin), nil
	}
	return os.Open(name)
}

// optional returns the argument at i, or a fallback if there are too few.
func (c *call) optional(i int, fallback string) string {
	if i < len(c.args) {
		return c.args[i]
	}
	return fallback
}
