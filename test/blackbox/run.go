package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/test/blackbox/driver"
	"github.com/cervane/cervane/test/blackbox/localcluster"
	"github.com/cervane/cervane/test/blackbox/record"
)

// recoveryTimeout limits each step after the load. It exceeds the outcome bound of 8 hops at the default stagger.
const recoveryTimeout = 10 * time.Minute

// recordRun connects to a cluster, or starts one, and writes the record of one run.
func recordRun(ctx context.Context, o options) error {
	if len(o.load.Connection.Addresses) > 0 {
		return recordPhases(ctx, o, nil)
	}
	temporaryDirectory, err := os.MkdirTemp("", "cervane-blackbox-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(temporaryDirectory)
	if o.binary == "" {
		o.binary = filepath.Join(temporaryDirectory, "cervane")
		build := exec.CommandContext(ctx, "go", "build", "-o", o.binary, "github.com/cervane/cervane/cmd/cervane")
		if output, err := build.CombinedOutput(); err != nil {
			return fmt.Errorf("build cervane (or pass --binary): %w\n%s", err, output)
		}
	}
	var cluster *localcluster.Cluster
	if o.clusterFile == "" {
		o.clusterFile = cmp.Or(o.dataDirectory, filepath.Join(temporaryDirectory, "cluster"))
		cluster, err = localcluster.StartCluster(ctx, o.binary, o.clusterFile, o.settings)
		if err != nil {
			return err
		}
		defer cluster.StopProcesses()
	}
	o.load.Connection, err = loadConnection(ctx, o.binary, o.clusterFile)
	if err != nil {
		return err
	}
	return recordPhases(ctx, o, cluster)
}

// loadConnection reads the gateways' addresses from a cluster file, and has binary issue an operator's token.
func loadConnection(ctx context.Context, binary, clusterFile string) (client.Config, error) {
	if filepath.Ext(clusterFile) != ".toml" {
		clusterFile = filepath.Join(clusterFile, "cluster.toml")
	}
	config := client.Config{CAFile: filepath.Join(filepath.Dir(clusterFile), "credentials", "ca.pem")}
	content, err := os.ReadFile(clusterFile)
	if err != nil {
		return config, err
	}
	var cluster struct {
		Nodes []struct {
			APIAddress string `toml:"api_address"`
		}
	}
	if err := toml.Unmarshal(content, &cluster); err != nil {
		return config, fmt.Errorf("parse %s: %w", clusterFile, err)
	}
	for _, node := range cluster.Nodes {
		if node.APIAddress != "" {
			config.Addresses = append(config.Addresses, node.APIAddress)
		}
	}
	command := exec.CommandContext(ctx, binary, "token", "issue", "--operator", "blackbox", "--cluster", clusterFile)
	token, err := command.Output()
	if err != nil {
		return config, fmt.Errorf("cervane token issue --cluster %s: %w", clusterFile, err)
	}
	config.Token = strings.TrimSpace(string(token))
	return config, nil
}

// recordPhases runs the load and the final reads. cluster is nil if somebody else runs the cluster.
func recordPhases(ctx context.Context, o options, cluster *localcluster.Cluster) (err error) {
	recorder, err := record.NewRecorder(o.recordFile)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, recorder.Close(), ctx.Err()) }()
	clients, err := driver.NewDriver(ctx, o.load, recorder)
	if err != nil {
		return err
	}
	defer clients.Close()

	log.Printf("%5.1fs load started", recorder.GetTime().Seconds())
	faultCtx, stopFaults := context.WithCancel(ctx)
	var faults sync.WaitGroup
	if cluster != nil && o.injectsFaults {
		injector := localcluster.Injector{
			Cluster: cluster, Operator: clients.GetOperator(), Network: clients.GetNetwork(), Recorder: recorder,
			Seed: o.load.Seed, LongOutage: o.longOutage,
		}
		faults.Go(func() { injector.InjectFaults(faultCtx) })
	}
	clients.RunLoad(ctx)
	stopFaults()
	faults.Wait()

	runStep := func(name string, step func(context.Context) error) bool {
		log.Printf("%5.1fs %s", recorder.GetTime().Seconds(), name)
		stepCtx, cancel := context.WithTimeout(ctx, recoveryTimeout)
		defer cancel()
		start, stepErr := recorder.GetTime(), step(stepCtx)
		recorder.Append(record.Entry{
			Label: record.Recovery, Method: name, Start: start, Error: client.GetError(stepErr),
		})
		return stepErr == nil
	}
	if runStep("wait until quiescent", clients.WaitUntilQuiescent) {
		if cluster != nil {
			runStep("wait until every node is ready", cluster.WaitUntilReady)
			runStep("kill and restart every process", func(context.Context) error {
				return cluster.RestartEverything()
			})
		}
		runStep("read the final state", clients.ReadFinalState)
	}
	runStep("resume the ledgers", func(ctx context.Context) error { return clients.SetLedgersPaused(ctx, false) })
	return nil
}
