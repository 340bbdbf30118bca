package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/config"
)

const reloadInterval = time.Second

// digitPattern removes the current time from an error, so that a lasting failure is logged once.
var digitPattern = regexp.MustCompile(`[0-9]`)

// reloadPeriodically follows changes to the certificates, and to the addresses
// and generations in the cluster file. Its settings are only compared with the stored ones.
func (e *Environment) reloadPeriodically(ctx context.Context) error {
	// The first pass always reloads, in case a file changed during the start.
	var previousFingerprint, previousFailure string
	for wait.SleepUntilMultiple(ctx, reloadInterval) {
		e.witness.UpdateClock()
		fingerprint := e.getFileFingerprint()
		// A failure is retried, because its cure may be a change of owner or the passing of time.
		if fingerprint == previousFingerprint && previousFailure == "" {
			continue
		}
		if err := errors.Join(e.reloadCluster(), e.Credentials.Reload()); err == nil {
			if previousFingerprint != "" {
				e.Logger.Info("reloaded certificates and peer addresses",
					"certificate_expiry", e.Credentials.GetExpiry())
			}
			previousFailure = ""
		} else if failure := digitPattern.ReplaceAllString(err.Error(), ""); failure != previousFailure {
			e.Logger.Error("cannot reload the configuration; the previous one stays in use", "error", err)
			previousFailure = failure
		}
		e.network.CloseRetiredConnections()
		previousFingerprint = fingerprint
	}
	return nil
}

// getFileFingerprint changes when a file is modified, created or removed.
func (e *Environment) getFileFingerprint() string {
	paths := []string{e.file.ClusterFile}
	entries, err := os.ReadDir(e.CredentialsDirectory)
	for _, entry := range entries {
		paths = append(paths, filepath.Join(e.CredentialsDirectory, entry.Name()))
	}
	fingerprint := fmt.Sprintln(err)
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			fingerprint += fmt.Sprintln(path, info.Size(), info.ModTime().UnixNano())
		}
	}
	return fingerprint
}

func (e *Environment) reloadCluster() error {
	cluster, err := config.LoadCluster(e.file.ClusterFile)
	if err != nil {
		return err
	}
	if cluster.ID != e.Cluster.ID {
		return fmt.Errorf("%s has cluster_id=%s, expected %s", e.file.ClusterFile, cluster.ID, e.Cluster.ID)
	}
	if err := e.GetSettings().ValidateGrowth(cluster.Settings); err != nil {
		return err
	}
	e.successors.observeFile(cluster)
	e.settings.observeFile(cluster.Settings)
	if archive := e.connectToArchive(cluster.Settings); archive != nil && e.replica != nil {
		e.replica.SetArchive(archive)
	}
	return nil
}
