// Command blackbox drives a Cervane cluster through its public API while nodes and participants fail, records every
// request and reply, and checks the record against each promise. See README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/cervane/cervane/test/blackbox/driver"
	"github.com/cervane/cervane/test/blackbox/record"
	"github.com/cervane/cervane/test/blackbox/verify"
)

// minParticipantCount leaves one busy participant, and enough others for a chain of 9 hops.
const minParticipantCount = 20

type options struct {
	load          driver.Options
	binary        string
	clusterFile   string
	settings      []string
	injectsFaults bool
	longOutage    time.Duration
	dataDirectory string
	recordFile    string
	verifiesOnly  bool
	printFilter   string
}

func parseFlags() (options, error) {
	var o options
	flag.IntVar(&o.load.CyclesPerSecond, "rate", 2000, "cycles of debts that are posted each second")
	flag.DurationVar(&o.load.Duration, "duration", 2*time.Minute, "duration of the load")
	flag.Uint64Var(&o.load.Seed, "seed", 1, "seed of the load and of the faults")
	flag.IntVar(&o.load.ParticipantCount, "participants", 4000, "participants with ample balances")
	flag.StringVar(&o.binary, "binary", "", "the cervane `executable` (default: built from this checkout)")
	flag.StringVar(&o.clusterFile, "cluster", "",
		"use the existing cluster of this `file` or directory, and inject no faults")
	flag.Func("address", "use the existing cluster with these gateway `HOST:PORT`s, --ca-file and $CERVANE_TOKEN",
		func(value string) error {
			o.load.Connection.Addresses = strings.Split(value, ",")
			return nil
		})
	flag.StringVar(&o.load.Connection.CAFile, "ca-file", "", "the cluster's ca.pem `file`, with --address")
	flag.Func("set", "a setting of the local cluster, as `KEY=VALUE` (repeatable)", func(value string) error {
		o.settings = append(o.settings, value)
		return nil
	})
	flag.BoolVar(&o.injectsFaults, "faults", true, "inject faults into the local cluster")
	flag.DurationVar(&o.longOutage, "long-outage", 0,
		"keep a whole ledger, or all coordinators, down for this `duration` in each outage")
	flag.StringVar(&o.dataDirectory, "data-directory", "",
		"keep the local cluster's data and logs in this new `directory`")
	flag.StringVar(&o.recordFile, "record", "blackbox.record", "the record's `file`")
	flag.BoolVar(&o.verifiesOnly, "verify-only", false, "check an existing record, without a run")
	flag.StringVar(&o.printFilter, "print", "",
		"print the entries of an existing record that contain this `text`, without a run")
	flag.Parse()
	o.load.Connection.Token = os.Getenv("CERVANE_TOKEN")
	if o.load.CyclesPerSecond < 1 || o.load.Duration <= 0 || o.load.ParticipantCount < minParticipantCount {
		return o, fmt.Errorf(
			"rate=%d duration=%s participants=%d: expected positive values and at least %d participants",
			o.load.CyclesPerSecond, o.load.Duration, o.load.ParticipantCount, minParticipantCount)
	}
	return o, nil
}

func main() {
	log.SetFlags(0)
	if err := runCommand(); err != nil {
		log.Fatal(err)
	}
}

func runCommand() error {
	o, err := parseFlags()
	if err != nil {
		return err
	}
	source := record.NewFileSource(o.recordFile)
	if o.printFilter != "" {
		return record.PrintEntries(os.Stdout, source, o.printFilter)
	}
	if !o.verifiesOnly {
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		err := recordRun(ctx, o)
		stop()
		if err != nil {
			return err
		}
	}
	report, err := verify.VerifyRecord(source)
	if err != nil {
		return err
	}
	report.WriteText(os.Stdout)
	if !report.HasPassed() {
		return errors.New("a promise is violated or untested; the evidence is in " + o.recordFile)
	}
	return nil
}
