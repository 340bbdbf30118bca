package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var obligationKinds = map[pb.ObligationAction]string{
	pb.ObligationAction_OBLIGATION_ACTION_POSTED:    "post",
	pb.ObligationAction_OBLIGATION_ACTION_AMENDED:   "amend",
	pb.ObligationAction_OBLIGATION_ACTION_CANCELLED: "cancel",
	pb.ObligationAction_OBLIGATION_ACTION_PAID:      "pay",
	pb.ObligationAction_OBLIGATION_ACTION_HELD:      "hold",
	pb.ObligationAction_OBLIGATION_ACTION_RELEASED:  "release",
}

// WriteLossReport lists the result of MeasureLoss in directory: the claimed legs
// in legs.csv, and every other event in writes.csv.
func (a *Access) WriteLossReport(ctx context.Context, backup *Backup, directory string) (Loss, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return Loss{}, err
	}
	// An earlier report may come from ledgers that have been lost since.
	for _, name := range []string{dayfile.LegsFile, dayfile.WritesFile} {
		if _, err := os.Stat(filepath.Join(directory, name)); err == nil {
			return Loss{}, fmt.Errorf("%s exists; choose another --output directory", filepath.Join(directory, name))
		}
	}
	var format dayfile.Format
	for _, ledger := range a.Config.Settings.GetLedgers() {
		format.DecimalPlaces = append(format.DecimalPlaces, ledger.Decimals)
	}
	legsFile, err := format.CreateLegFile(directory)
	if err != nil {
		return Loss{}, err
	}
	writesFile, err := format.CreateWriteFile(directory)
	if err != nil {
		return Loss{}, errors.Join(err, legsFile.Close())
	}
	loss, err := a.MeasureLoss(ctx, backup, func(event LostEvent) {
		if leg := event.GetLeg(); leg != nil {
			writeClaimedLeg(legsFile, leg)
		} else {
			writesFile.Write(describeWrite(event))
		}
	})
	return loss, errors.Join(err, legsFile.Close(), writesFile.Close())
}

// describeWrite names a kind that it does not know after the event's field, so that none is omitted.
func describeWrite(event LostEvent) dayfile.WriteRow {
	// The event was decoded from the wire, so its strings are valid.
	encoded, _ := protojson.Marshal(event.LedgerEvent)
	row := dayfile.WriteRow{Ledger: event.Ledger, Cursor: event.Cursor, TimeMS: event.TimeMs, Event: string(encoded)}
	row.Participant, row.Counterparty = event.GetParties()
	message := event.ProtoReflect()
	if field := message.WhichOneof(message.Descriptor().Oneofs().ByName("kind")); field != nil {
		row.Kind = string(field.Name())
	}
	switch kind := event.Kind.(type) {
	case *pb.LedgerEvent_Obligation:
		if name, isKnown := obligationKinds[kind.Obligation.Action]; isKnown {
			row.Kind = name
		}
		row.ID, row.Amount = kind.Obligation.Obligation.Id, &kind.Obligation.Obligation.Amount
	case *pb.LedgerEvent_Transfer:
		row.ID, row.Amount = kind.Transfer.RequestId, &kind.Transfer.Amount
		if kind.Transfer.Payer == swap.Issuer {
			row.Kind, row.Participant, row.Counterparty = "deposit", kind.Transfer.Payee, ""
		} else if kind.Transfer.Payee == swap.Issuer {
			row.Kind, row.Counterparty = "withdrawal", ""
		}
	}
	return row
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
			TimeoutMS:      swap.GetLegTimeoutMS(event.Terms, int(event.Status.LegIndex)),
			FinalTimeoutMS: swap.GetFinalTimeoutMS(event.Terms),
			ReleasedAtMS:   event.Status.ReleasedAtMs,
		})
	}
}
