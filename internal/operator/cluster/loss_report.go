package cluster

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	lossFileName      = "loss.json"
	lossReportVersion = 1
	// UnreadLegsDirectory, in a report, has a legs.csv with the settled legs of the unread ledgers.
	UnreadLegsDirectory = "unread"
)

// lossReport is the content of loss.json, which describes the directory that WriteLossReport fills.
type lossReport struct {
	Version int `json:"version"`
	// ClusterID and CapturedAt identify the backup.
	ClusterID  string    `json:"cluster_id"`
	CapturedAt time.Time `json:"captured_at"`
	Loss
	// WriteCounts has the number of lines in each ledger's file, so that a truncated file is noticed.
	WriteCounts map[uint32]int `json:"write_counts"`
	// LegsSHA256 is the hexadecimal digest of legs.csv. Earlier releases wrote none.
	LegsSHA256 string `json:"legs_sha256,omitempty"`
	// Settings lists the previous cluster's stored settings as "KEY=VALUE", and LocalSettings the others.
	Settings      []string     `json:"settings"`
	LocalSettings []string     `json:"local_settings"`
	Registry      registryLoss `json:"registry"`
	// InheritedControls has a list, perhaps empty, for each ledger that was added after the backup and whose whole
	// inheritance is known. Earlier releases wrote none.
	InheritedControls map[uint32][]controlValue `json:"inherited_controls,omitempty"`
}

// WriteLossReport stores the result of MeasureLoss in a directory that is empty or absent: the
// claimed legs in legs.csv, each ledger's writes in ledger-N.jsonl, and the rest in loss.json.
func (a *Access) WriteLossReport(ctx context.Context, backup *Backup, directory string) (Loss, error) {
	report := lossReport{
		Version: lossReportVersion, ClusterID: backup.ClusterID, CapturedAt: backup.CapturedAt,
		Settings: a.Config.Settings.ListStoredValues(), LocalSettings: a.Config.Settings.ListLocalValues(),
	}
	// An earlier report is never replaced, because it may come from ledgers that have been lost since.
	err := atomicfile.CreateDirectory(directory, lossFileName, func(staging string) error {
		if err := a.writeLedgerLoss(ctx, backup, staging, &report); err != nil {
			return err
		}
		if err := a.measureRegistryLoss(ctx, backup, staging, &report); err != nil {
			return err
		}
		if err := backup.ReadUsedIndex(a.layout.getDirectory()); err != nil {
			return err
		}
		return errors.Join(backup.saveUsedIndex(staging), saveJSON(filepath.Join(staging, lossFileName), report))
	})
	return report.Loss, err
}

func (a *Access) writeLedgerLoss(ctx context.Context, backup *Backup, directory string, report *lossReport) error {
	var format dayfile.Format
	for _, ledger := range a.Config.Settings.GetLedgers() {
		format.DecimalPlaces = append(format.DecimalPlaces, ledger.Decimals)
	}
	legsFile, err := format.CreateLegFile(directory)
	if err != nil {
		return err
	}
	writeFiles := lostWriteFiles{directory: directory, writeCounts: map[uint32]int{}}
	isListed := map[legKey]bool{}
	report.Loss, err = a.MeasureLoss(ctx, backup, func(event LostEvent) {
		if event.Leg != nil {
			writeClaimedLeg(legsFile, event.Leg)
			isListed[buildLegKey(event.Leg)] = true
		} else {
			writeFiles.appendWrite(event.Ledger, event.Write)
		}
	})
	if err == nil && len(report.UnreadLedgers) > 0 {
		err = a.writeUnreadLegs(ctx, backup, format, filepath.Join(directory, UnreadLegsDirectory), isListed, report)
	}
	report.WriteCounts, report.InheritedControls = writeFiles.writeCounts, report.inheritedControls
	if err := errors.Join(err, legsFile.Close(), writeFiles.closeFile()); err != nil {
		return err
	}
	report.LegsSHA256, err = computeLegsDigest(directory)
	return err
}

func computeLegsDigest(directory string) (string, error) {
	file, err := os.Open(filepath.Join(directory, dayfile.LegsFile))
	if err != nil {
		return "", err
	}
	defer file.Close()
	digest := sha256.New()
	_, err = io.Copy(digest, file)
	return hex.EncodeToString(digest.Sum(nil)), err
}

// writeUnreadLegs lists in directory the legs that the shards have settled on unread ledgers, except those in isListed.
func (a *Access) writeUnreadLegs(
	ctx context.Context, backup *Backup, format dayfile.Format, directory string, isListed map[legKey]bool,
	report *lossReport,
) error {
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	legsFile, err := format.CreateLegFile(directory)
	if err != nil {
		return err
	}
	for index := range uint32(a.Config.Settings.ShardCount) {
		err := a.readSettledLegs(ctx, backup, index+1, func(event *pb.LegEvent) {
			if report.UnreadLedgers[event.Leg.Ledger] != "" && !isListed[buildLegKey(event)] {
				writeClaimedLeg(legsFile, event)
				report.UnreadLegCount++
			}
		})
		if err != nil {
			report.UnreadShards[index+1] = err.Error()
		}
	}
	return legsFile.Close()
}

func loadLossReport(directory string) (*lossReport, error) {
	path, report := filepath.Join(directory, lossFileName), &lossReport{}
	if err := loadJSON(path, report); err != nil {
		return nil, fmt.Errorf(`%w; expected the --output of "cervane cluster restore --previous"`, err)
	}
	if report.Version != lossReportVersion {
		return nil, fmt.Errorf("%s: version=%d: expected %d", path, report.Version, lossReportVersion)
	}
	for ledger, values := range report.InheritedControls {
		for _, value := range values {
			if !slices.Contains(controlNames, value.Control) || value.Value <= 0 {
				return nil, fmt.Errorf("%s: inherited_controls of ledger=%d has control=%q and value=%d: expected "+
					"one of %q and a positive value", path, ledger, value.Control, value.Value, controlNames)
			}
		}
	}
	return report, nil
}

func writeClaimedLeg(legsFile *dayfile.File[dayfile.LegRow], event *pb.LegEvent) {
	for _, allocation := range event.Leg.Allocations {
		legsFile.Write(dayfile.LegRow{
			CycleID:        swap.FormatCycleID(event.Terms.Hashlock),
			LegIndex:       int(event.Status.LegIndex),
			Ledger:         event.Leg.Ledger,
			Payer:          event.Leg.Payer,
			Payee:          event.Leg.Payee,
			ObligationID:   allocation.ObligationId,
			Amount:         allocation.Amount,
			State:          "CLAIMED",
			TimeoutMS:      swap.GetClaimTimeoutMS(event.Terms, int(event.Status.LegIndex), event.Leg.SetOff),
			FinalTimeoutMS: swap.GetFinalTimeoutMS(event.Terms),
			ReleasedAtMS:   event.Status.ReleasedAtMs,
		})
	}
}
