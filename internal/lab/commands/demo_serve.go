package commands

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/operator/cli"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
)

// The served demo's traffic is light enough for a laptop, and lasts one day.
const (
	servedCyclesPerSecond  = 50
	servedChangesPerSecond = 1
	servedParticipantCount = 2000
	servedDuration         = 24 * time.Hour
)

// serveDemo runs a cluster that accepts faults under light traffic, until the command is interrupted.
func serveDemo(command *cobra.Command, settings config.Settings, options cluster.Options) error {
	parameters := workload.NewDefaultParameters()
	parameters.LedgerCount = settings.LedgerCount
	parameters.ParticipantCount, parameters.Duration = servedParticipantCount, servedDuration
	parameters.Rate, parameters.ChangesPerSecond = servedCyclesPerSecond, servedChangesPerSecond
	generator, err := workload.New(parameters)
	if err != nil {
		return err
	}
	ctx := command.Context()
	options.EnableFaults = true
	fmt.Fprintf(command.ErrOrStderr(), "Starting %d processes\n", len(settings.ListNodeIDs()))
	return replay.WithLocalCluster(ctx, options, func(local *cluster.Local) error {
		if err := announceConsole(command, local); err != nil {
			return err
		}
		_, err := replay.Run(ctx, local.Access, replay.NewGeneratedDay(generator), replay.Options{})
		if ctx.Err() != nil {
			return nil //nolint:nilerr // An interrupt is the normal end of a served demo.
		}
		return err
	})
}

func announceConsole(command *cobra.Command, local *cluster.Local) error {
	token, _, err := local.IssueToken(auth.ScopeOperator, "demo", servedDuration)
	if err != nil {
		return err
	}
	summary := struct {
		ConsoleURL  string `json:"console_url"`
		ClusterFile string `json:"cluster_file"`
	}{"https://" + local.GetGatewayAddresses()[0] + "/#token=" + token, local.ClusterFile}
	if output, isFile := command.OutOrStdout().(*os.File); isFile && term.IsTerminal(int(output.Fd())) {
		go openBrowser(summary.ConsoleURL)
	}
	return cli.PrintResult(command, summary, func(writer io.Writer) {
		fmt.Fprintf(writer, "\nThe cluster settles about %d cycles a second until you press Ctrl-C.\n\n",
			servedCyclesPerSecond)
		fmt.Fprintf(writer,
			"Open the console. The browser warns once, because the cluster signs its own certificate:\n  %s\n\n",
			summary.ConsoleURL)
		fmt.Fprintf(writer,
			"Or, in another terminal:\n  export CERVANE_CLUSTER=%s\n  cervane cluster status\n  cervane cycle list\n",
			summary.ClusterFile)
	})
}

func openBrowser(url string) {
	opener := "xdg-open"
	if runtime.GOOS == "darwin" {
		opener = "open"
	}
	// Without a desktop there is no opener, and the printed URL is enough.
	_ = exec.Command(opener, url).Run()
}
