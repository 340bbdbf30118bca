package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/recovery"
	"github.com/cervane/cervane/internal/server/backup"
	"github.com/cervane/cervane/internal/server/config"
)

// maxVerificationAttempts bounds the verifications of a backup whose retention is shorter than a replay.
const maxVerificationAttempts = 3

var errNoBackupLocation = errors.New("the cluster has no continuous backup; name a backup's location")

func newBackupCommand() *cobra.Command {
	return newGroupCommand("backup", "Run and verify the continuous backup",
		newBackupEnableCommand(), newBackupDisableCommand(), newBackupStatusCommand(), newBackupVerifyCommand(),
		newBackupCopyDaysCommand())
}

func formatStateTime(moment time.Time) string { return moment.UTC().Format("2006-01-02T15:04:05.000Z") }

// buildLocation takes a bucket's credentials from the environment.
func buildLocation(address string) objectstore.Location {
	location := objectstore.Location{Address: address}
	if location.IsBucket() {
		location.AccessKeyID, location.SecretAccessKey = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
		location.SessionToken = os.Getenv("AWS_SESSION_TOKEN")
	}
	return location
}

// backupFlags selects a backup's key and state. The cluster supplies the defaults, and need not exist.
type backupFlags struct {
	cluster                             *clusterFlag
	keyFile, timeText                   string
	workDirectory, defaultWorkDirectory string
}

func addBackupFlags(command *cobra.Command, cluster *clusterFlag) *backupFlags {
	flags := &backupFlags{cluster: cluster}
	command.Flags().StringVar(&flags.keyFile, "key", "", "the backup's key `file` (default: the one in the backup's directory, or the cluster's)")
	command.Flags().StringVar(&flags.workDirectory, "work-directory", "", "`directory` for temporary, decrypted files")
	return flags
}

func (f *backupFlags) addTimeFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.timeText, "time", "", "use the last consistent state up to this `time`, such as 2027-01-31T16:00:00Z")
}

// findSource returns the backup at address, or for an empty address the cluster's continuous backup.
func (f *backupFlags) findSource(address string) (recovery.Source, error) {
	directory := cluster.LocateCredentials(f.cluster.getPath())
	source := recovery.Source{
		Location: buildLocation(address), KeyFile: f.keyFile, DefaultKeyFile: filepath.Join(directory, backup.KeyFileName),
		WorkDirectory: cmp.Or(f.workDirectory, f.defaultWorkDirectory),
	}
	switch configured, err := config.LoadBackup(directory); {
	case address == "" && errors.Is(err, fs.ErrNotExist):
		return source, errNoBackupLocation
	case address == "" || address == configured.Location.Address && source.Location.AccessKeyID == "":
		source.Location = configured.Location
		return source, err
	}
	return source, nil
}

// openState returns the state that --time selects. The caller closes the backup.
func (f *backupFlags) openState(command *cobra.Command, address string) (*recovery.Backup, *backup.State, error) {
	limitMS, timeErr := parseTimeFlag("time", f.timeText)
	source, sourceErr := f.findSource(address)
	if err := cmp.Or(timeErr, sourceErr); err != nil {
		return nil, nil, err
	}
	var limit time.Time
	if limitMS != 0 {
		limit = time.UnixMilli(limitMS)
	}
	opened, err := recovery.Open(command.Context(), source)
	if err != nil {
		return nil, nil, err
	}
	state, err := opened.FindState(limit)
	if err != nil {
		return nil, nil, errors.Join(err, opened.Close())
	}
	return opened, state, nil
}

func newBackupEnableCommand() *cobra.Command {
	var settings config.Backup
	command := &cobra.Command{
		Use:   "enable LOCATION",
		Short: "Copy the log archives continuously to a directory or an S3-compatible store",
		Long: `Make archive-1 copy all new entries and snapshots, encrypted, to LOCATION. Nothing is paused.

LOCATION is a directory on the host of archive-1, or s3:https://HOST[:PORT]/BUCKET[/PREFIX].
A bucket's credentials are read from AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and
AWS_SESSION_TOKEN, and stored with those of the cluster. Each cluster needs its own location.
Repeat the command to change something. An omitted option then keeps its value, except
--move-days-after with another LOCATION.`,
		Example: "  cervane backup enable s3:https://s3.example.com/backups/production --cluster production",
		Args:    cobra.ExactArgs(1),
	}
	flag := addClusterFlag(command)
	command.Flags().DurationVar(&settings.Interval, "interval", 10*time.Second, "`duration` between two copies")
	command.Flags().DurationVar(&settings.Retention, "retention", 7*24*time.Hour, "keep every state of this `duration`")
	command.Flags().DurationVar(&settings.MoveDaysAfter, "move-days-after", 0,
		"this `duration` after its cut-off, move a closed day to LOCATION, and keep one copy on the log archive's disk (default: never)")
	command.RunE = flag.withAccess(func(command *cobra.Command, arguments []string, access *cluster.Access) error {
		settings.Location = buildLocation(arguments[0])
		isGiven := command.Flags().Changed
		omitted := recovery.OmittedOptions{Interval: !isGiven("interval"), Retention: !isGiven("retention"), MoveDaysAfter: !isGiven("move-days-after")}
		if err := recovery.ConfigureBackup(command.Context(), access, &settings, omitted); err != nil {
			return err
		}
		warnOfMovedDays(command, access)
		keyFile := recovery.GetKeyFile(access)
		result := map[string]string{
			"location": arguments[0], "key_file": keyFile,
			"interval": settings.Interval.String(), "retention": settings.Retention.String(), "move_days_after": settings.MoveDaysAfter.String(),
		}
		return printResult(command, result, func(writer io.Writer) {
			fmt.Fprintf(writer, "The backup copies every %s, and keeps each state for %s.\n", settings.Interval, settings.Retention)
			if settings.MoveDaysAfter > 0 {
				fmt.Fprintf(writer, "A closed day moves there after %s.\n", settings.MoveDaysAfter)
			}
			fmt.Fprintf(writer, "Keep a copy of %s at another site: nothing can be restored without it.\n", keyFile)
			fmt.Fprintln(writer, `"cervane backup status --wait 1m" shows when the first copy is complete.`)
		})
	})
	return command
}

func newBackupDisableCommand() *cobra.Command {
	command := &cobra.Command{Use: "disable", Short: "End the continuous backup, and keep what it has stored", Args: cobra.NoArgs}
	command.RunE = addClusterFlag(command).withAccess(func(command *cobra.Command, _ []string, access *cluster.Access) error {
		if err := recovery.DisableBackup(command.Context(), access); err != nil {
			return err
		}
		warnOfMovedDays(command, access)
		return printResult(command, struct{}{}, func(writer io.Writer) {
			fmt.Fprintln(writer, "The continuous backup has ended.")
		})
	})
	return command
}

func newBackupStatusCommand() *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use: "status", Short: "Show the age of the continuous backup; exit with 0 only if its last copy is complete", Args: cobra.NoArgs,
	}
	command.Flags().DurationVar(&timeout, "wait", 0, "wait this `duration` for a complete copy")
	command.RunE = addClusterFlag(command).withAccess(func(command *cobra.Command, _ []string, access *cluster.Access) error {
		status, err := recovery.WaitForBackup(command.Context(), access, timeout)
		if status.GetCutTimeMs() == 0 {
			return err
		}
		if err == nil {
			err = recovery.CheckMovedDays(command.Context(), access)
		}
		capturedAt := time.UnixMilli(status.CutTimeMs).UTC()
		result := map[string]any{"location": status.Location, "captured_at": capturedAt}
		return errors.Join(err, printResult(command, result, func(writer io.Writer) {
			fmt.Fprintf(writer, "%s holds the state at %s, %s ago.\n", status.Location, formatStateTime(capturedAt), time.Since(capturedAt).Round(time.Second))
		}))
	})
	return command
}

func newBackupVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify [BACKUP]",
		Short: "Check every object of a backup, and replay it",
		Long: `Download and authenticate every object of BACKUP, or of the cluster's continuous backup.
Rebuild the state of every ledger and shard as a restore would, in a temporary directory,
and compare each closed day that has moved with its seal.`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addBackupFlags(command, addClusterFlag(command))
	flags.addTimeFlag(command)
	var skipsMovedDays bool
	command.Flags().BoolVar(&skipsMovedDays, "without-moved-days", false, "neither require nor read the closed days that have moved")
	verifyState := func(address string) (recovery.Verification, error) {
		opened, state, err := flags.openState(command, address)
		if err != nil {
			return recovery.Verification{}, err
		}
		defer opened.Close()
		opened.SkipsMovedDays = skipsMovedDays
		return opened.Verify(command.Context(), state)
	}
	checkBackupFile := flags.cluster.withAccess(func(command *cobra.Command, _ []string, access *cluster.Access) error {
		if err := access.CheckBackupRunning(command.Context()); err != nil {
			return fmt.Errorf("%w. To verify a backup without the cluster, name its location", err)
		}
		return nil
	})
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if cmp.Or(arguments...) == "" {
			if err := checkBackupFile(command, nil); err != nil {
				return err
			}
		}
		verification, err := verifyState(cmp.Or(arguments...))
		for attempt := 1; errors.Is(err, backup.ErrExpired) && attempt < maxVerificationAttempts; attempt++ {
			verification, err = verifyState(cmp.Or(arguments...))
		}
		if err != nil {
			return err
		}
		return printResult(command, verification, func(writer io.Writer) {
			fmt.Fprintln(writer, "GROUP\tREPLAYED ENTRIES\tCURSOR\tDIGEST")
			for _, group := range verification.Groups {
				fmt.Fprintf(writer, "%s\t%d\t%d\t%s\n", group.Group, group.EntryCount, group.Cursor, group.Digest)
			}
			fmt.Fprintf(writer, "\nAll %d objects are intact, and the backup restores the state at %s.\n",
				verification.ObjectCount, formatStateTime(verification.CapturedAt))
		})
	}
	return command
}
