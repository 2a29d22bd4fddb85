// Package cli is the tideline command: it parses, calls and prints.
//
// Results go to standard output and everything else to standard error. Every
// flag can also come from a TIDELINE_* variable or the config file. A command
// returns its error; [Run] prints it once, with advice, and picks the exit code.
//
// To add a command, write a function that returns it and list that in newRoot.
// One that prints a result is built with command, or clientCommand if it calls a node.
package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

func newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:   "tideline",
		Short: "Replicated JSON documents for sites that go offline",
		Long: `Replicated JSON documents for sites that go offline.

Any flag can also be set by a variable (--compact-every is TIDELINE_COMPACT_EVERY)
or in the file named by --config. Flags win over variables, and those over the file.`,
		SilenceErrors:     true,
		SilenceUsage:      true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error { return configure(cmd) },
	}
	root.PersistentFlags().String(configFlag, "", "a TOML `file` of settings, named as the flags are")

	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	group("Run a swarm",
		devCommand(),
		swarmCommand(),
		initCommand(),
		serveCommand(),
		tokenCommand(),
	)
	group("Read and write documents",
		getCommand(),
		putCommand(),
		patchCommand(),
		incrementCommand(),
		deleteCommand(),
		scanCommand(),
		queryCommand(),
		totalsCommand(),
		indexCommand(),
		ruleCommand(),
		fileCommand(),
		historyCommand(),
		watchCommand(),
		changesCommand(),
		sinkCommand(),
		importCommand(),
		exportCommand(),
	)
	group("Look after a swarm",
		statusCommand(),
		digestCommand(),
		epochsCommand(),
		compactCommand(),
		conflictsCommand(),
		quarantineCommand(),
		outcomeCommand(),
		fleetCommand(),
		membersCommand(),
		homeCommand(),
		leavesCommand(),
		lossesCommand(),
	)
	group("Back up and recover",
		backupCommand(),
		restoreCommand(),
		revertCommand(),
		carryOverCommand(),
		verifyCommand(),
		refoundCommand(),
	)
	root.AddCommand(versionCommand())
	return root
}

func init() { cobra.EnableCommandSorting = false } // the order above tells a story

// Run executes one command line and returns its exit code.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRoot()
	root.SetArgs(args)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)

	// Whatever fails before a command's own code runs is a mistake in its use.
	ran := false
	walk(root, func(cmd *cobra.Command) {
		if run := cmd.RunE; run != nil {
			cmd.RunE = func(cmd *cobra.Command, args []string) error {
				ran = true
				return run(cmd, args)
			}
		}
	})
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitOK
	}
	if !ran {
		err = usageError{err}
	}
	code, advice := explain(ctx, cmd, err)
	fmt.Fprintf(&harmless{out: stderr}, "tideline: %v\n", err)
	if advice != "" {
		fmt.Fprintln(stderr, advice)
	}
	return code
}

func walk(cmd *cobra.Command, visit func(*cobra.Command)) {
	visit(cmd)
	for _, child := range cmd.Commands() {
		walk(child, visit)
	}
}

// parentCommand only holds others. Alone it prints its help.
func parentCommand(use, short string, children ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use:   use,
		Short: short,
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(children...)
	return cmd
}

// require marks flags that must be given, by any of the three means.
func require(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		if err := cmd.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}
