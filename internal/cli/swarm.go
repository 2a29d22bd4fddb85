package cli

import (
	"context"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/internal/daemon/credential"
)

func swarmCommand() *cobra.Command {
	return parentCommand("swarm", "Make a swarm's certificate authority, and enroll depots", authorityCommand(), enrollCommand())
}

func authorityCommand() *cobra.Command {
	return command(&cobra.Command{
		Use:   "new DIR",
		Short: "Make the swarm's certificate authority",
		Long:  "Make the swarm's certificate authority. Keep DIR safe: whoever has it can enroll a depot.\nNo node needs it.",
		Args:  cobra.ExactArgs(1),
	}, func(_ context.Context, c *call) error {
		dir := c.args[0]
		if err := credential.NewSwarm(dir); err != nil {
			return err
		}
		if c.json {
			return printJSON(c.stdout, map[string]string{"dir": dir})
		}
		c.notef("Made the authority. Next: tideline swarm enroll %s NAME...", dir)
		return nil
	})
}

// enrolment is what enroll prints for each depot.
type enrolment struct {
	Name string `json:"name"`
	File string `json:"file"`
	// OldSerial is that of the certificate that was renewed, which is valid until revoked.
	OldSerial string `json:"old_serial,omitempty"`
	// These are for serve --tls-cert and --tls-key, if --api-host was given.
	APICert string `json:"api_cert,omitempty"`
	APIKey  string `json:"api_key,omitempty"`
}

func enrollCommand() *cobra.Command {
	var apiHosts []string
	var leaves leafEnrolment
	cmd := command(&cobra.Command{
		Use:   "enroll DIR NAME...",
		Short: "Write DIR/NAME.pem, all that a depot needs to be let in",
		Long: "Write DIR/NAME.pem, all that a depot needs to be let in.\nEnrolling a name again renews its credential.\n\n" +
			"With --api-host it also writes DIR/NAME.api.crt and DIR/NAME.api.key, for serve --tls-cert and --tls-key.\nClients then trust DIR/" + credential.APIAuthorityFile + ".",
		Example: "  tideline swarm enroll ca oslo bergen --api-host '{name}.example'\n  tideline swarm enroll ca ada --leaf --read ship/ada/ --read port/ --write ship/ada/",
		Args:    cobra.MinimumNArgs(2),
	}, func(_ context.Context, c *call) error {
		dir, names := c.args[0], c.args[1:]
		enrolments := make([]enrolment, len(names))
		for i, name := range names {
			enrolments[i] = enrolment{Name: name, File: filepath.Join(dir, name+".pem")}
			if old, err := credential.Load(enrolments[i].File); err == nil {
				enrolments[i].OldSerial = old.Identity().Serial
			}
		}
		if err := leaves.enroll(dir, names); err != nil {
			return err
		}
		for _, e := range enrolments {
			if err := e.issueAPI(dir, apiHosts); err != nil {
				return err
			}
			if err := c.result(e, "%s", e.File); err != nil {
				return err
			}
			if e.OldSerial != "" {
				c.notef("Once the depot has it, shut the old one out: tideline members revoke %s %s", e.Name, e.OldSerial)
			}
		}
		if len(apiHosts) > 0 {
			c.notef("Each has NAME.api.crt and NAME.api.key beside it. Clients must trust %s.", filepath.Join(dir, credential.APIAuthorityFile))
		}
		return nil
	})
	leaves.addFlags(cmd.Flags())
	cmd.Flags().StringSliceVar(&apiHosts, "api-host", nil, "also issue a certificate for the API under this `name` or address, in which {name} stands for the depot's; may be repeated")
	return cmd
}

func (e *enrolment) issueAPI(dir string, patterns []string) error {
	if len(patterns) == 0 {
		return nil
	}
	var hosts []string
	for _, pattern := range patterns {
		hosts = append(hosts, strings.ReplaceAll(pattern, "{name}", e.Name))
	}
	e.APICert, e.APIKey = credential.APIFiles(dir, e.Name)
	return credential.IssueAPI(dir, e.Name, hosts)
}
