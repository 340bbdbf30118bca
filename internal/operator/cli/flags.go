package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/config"
)

const defaultClusterDirectory = "cervane-data"

// addOverrideFlag defines the repeatable --set KEY=VALUE.
func addOverrideFlag(command *cobra.Command, overrides *[]string) {
	command.Flags().StringArrayVar(overrides, "set", nil, "override a setting, as `KEY=VALUE` (repeatable)")
	var completions []string
	for _, key := range config.ListKeys() {
		completions = append(completions, key+"=")
	}
	// Registration fails only for an unknown flag.
	_ = command.RegisterFlagCompletionFunc("set",
		cobra.FixedCompletions(completions, cobra.ShellCompDirectiveNoSpace|cobra.ShellCompDirectiveNoFileComp))
}

// clusterFlag locates the operator's copy of a cluster's files.
type clusterFlag struct {
	path string
}

// addClusterFlag defines --cluster for command and its subcommands.
func addClusterFlag(command *cobra.Command) *clusterFlag {
	flag := &clusterFlag{}
	command.PersistentFlags().StringVar(&flag.path, "cluster", "",
		"cluster `file`, or its directory ($CERVANE_CLUSTER; default ./"+defaultClusterDirectory+")")
	return flag
}

func (f *clusterFlag) getPath() string {
	return cmp.Or(f.path, os.Getenv("CERVANE_CLUSTER"), defaultClusterDirectory)
}

// openCluster returns the operator's access. The caller closes it.
func (f *clusterFlag) openCluster() (*cluster.Access, error) {
	if _, err := os.Stat(f.getPath()); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no cluster at %s: start one with \"cervane cluster up\", or name one with --cluster",
			f.getPath())
	}
	return cluster.Open(f.getPath())
}

// withAccess turns run into a cobra RunE function.
func (f *clusterFlag) withAccess(
	run func(*cobra.Command, []string, *cluster.Access) error,
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		access, err := f.openCluster()
		if err != nil {
			return err
		}
		defer access.Close()
		access.WaitForLookups(command.Context())
		return run(command, arguments, access)
	}
}

// connectionFlags selects the gateways and the token of a command that uses the public API.
type connectionFlags struct {
	*clusterFlag
	addresses string
	caFile    string
	token     string
}

// addConnectionFlags defines the connection flags for command and its subcommands.
func addConnectionFlags(command *cobra.Command) *connectionFlags {
	connection := &connectionFlags{clusterFlag: addClusterFlag(command)}
	flags := command.PersistentFlags()
	flags.StringVar(&connection.addresses, "address", "",
		"gateway `HOST:PORT`s, comma-separated, instead of --cluster ($CERVANE_ADDRESS)")
	flags.StringVar(&connection.caFile, "ca-file", "", "PEM `file` that verifies the gateway ($CERVANE_CA_FILE)")
	flags.StringVar(&connection.token, "token", "",
		"bearer `token`; prefer $CERVANE_TOKEN, which other users cannot see")
	return connection
}

// connectClient returns a client of the public API. The caller closes it.
func (f *connectionFlags) connectClient() (*client.Client, error) {
	clientConfig, err := f.resolveClientConfig()
	if err != nil {
		return nil, err
	}
	return client.New(clientConfig)
}

// getConfiguredToken returns "" if neither the flag nor the environment has a token.
func (f *connectionFlags) getConfiguredToken() string {
	return strings.TrimSpace(cmp.Or(f.token, os.Getenv("CERVANE_TOKEN")))
}

// resolveClientConfig prefers a flag to an environment variable. With a cluster
// file and no token, the command acts as an operator.
func (f *connectionFlags) resolveClientConfig() (client.Config, error) {
	resolved := client.Config{
		CAFile: cmp.Or(f.caFile, os.Getenv("CERVANE_CA_FILE")),
		Token:  loadRenewedToken(f.getConfiguredToken()),
	}
	addresses := f.addresses
	if f.path == "" {
		addresses = cmp.Or(addresses, os.Getenv("CERVANE_ADDRESS"))
	} else if addresses != "" {
		return client.Config{}, errors.New("--cluster and --address exclude each other")
	}
	if addresses != "" {
		if resolved.Token == "" {
			return client.Config{}, fmt.Errorf("address %s needs a token: set $CERVANE_TOKEN or --token", addresses)
		}
		for address := range strings.SplitSeq(addresses, ",") {
			// "cluster up" prints a gateway's address as a URL.
			resolved.Addresses = append(resolved.Addresses,
				strings.TrimSuffix(strings.TrimPrefix(strings.TrimSpace(address), "https://"), "/"))
		}
		return resolved, nil
	}
	access, err := f.openCluster()
	if err != nil {
		return client.Config{}, err
	}
	defer access.Close()
	operator, err := access.NewClientConfig()
	operator.CAFile, operator.Token = cmp.Or(f.caFile, operator.CAFile), cmp.Or(resolved.Token, operator.Token)
	return operator, err
}
