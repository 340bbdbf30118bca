package cluster

import (
	"context"
	"crypto/sha256"
	"encoding/csv"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/cervane/cervane/internal/base/csvcell"
	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/operator/dayfile"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A debit is a withdrawal, a transfer or a payment. One that an undone cycle funded is rejected until the finder has
// settled that cycle again, and the finder would spend the receipt on the payer's other debts before the next run. So
// the debts that the undone cycles left open are held in the payer's name, until a run applies its debits.
// No confirmed write is withheld for this. See journal/bugs/recovery/reapply-funds-spent-first.md.

// debitsIDPrefix starts the awaited_request_id of those holds.
const debitsIDPrefix = "reapply-debits-"

// HeldDebt is a debt that is held until a run applies its debtor's rejected debits.
type HeldDebt struct {
	Ledger uint32 `json:"ledger"`
	Debtor string `json:"debtor"`
	ID     string `json:"id"`
}

// payerDebits describes the debits of one account in a ledger's file.
type payerDebits struct {
	// digest identifies them, so that the run of a report without the rejected ones releases no hold.
	digest uint64
	// hasRejected is true if one is rejected that a later run can still apply.
	hasRejected bool
}

func (p payerDebits) getAwaitedID() string { return fmt.Sprintf("%s%x", debitsIDPrefix, p.digest) }

// debitIndex is what planFundsHolds needs of a ledger's file.
type debitIndex struct {
	payers map[string]payerDebits
	// isPostedLater has the debts whose posts follow a rejected debit of their debtor. An earlier restore has moved
	// a debit behind such posts, so the debts that it held at that debit are included.
	isPostedLater map[obligationKey]bool
	// paidAmounts sums the payments that the ledger has.
	paidAmounts map[obligationKey]int64
	// settledHeldDebts is keyed by the line number of a new payment that settles a debt with held_by_debtor=true.
	settledHeldDebts map[int]obligationKey
}

func newDebitIndex() *debitIndex {
	return &debitIndex{
		payers: map[string]payerDebits{}, isPostedLater: map[obligationKey]bool{},
		paidAmounts: map[obligationKey]int64{}, settledHeldDebts: map[int]obligationKey{},
	}
}

func (d *debitIndex) addWrite(lineNumber int, command *pb.LedgerCommand, result *pb.LedgerResult) {
	var payer, requestID string
	switch kind := command.Kind.(type) {
	case *pb.LedgerCommand_Transfer:
		payer, requestID = kind.Transfer.Payer, kind.Transfer.RequestId
	case *pb.LedgerCommand_PayObligation:
		payer, requestID = kind.PayObligation.Debtor, kind.PayObligation.RequestId
		if result.Error == nil {
			d.paidAmounts[getObligationKey(command)] += kind.PayObligation.Amount
		}
		if debt := result.Obligation; result.Error == nil && !result.Duplicate && debt.GetHeldByDebtor() &&
			debt.State == pb.ObligationState_OBLIGATION_STATE_SETTLED {
			d.settledHeldDebts[lineNumber] = getObligationKey(command)
		}
	case *pb.LedgerCommand_HoldObligation:
		if hold := kind.HoldObligation; hold.Party == hold.Debtor && !d.payers[hold.Debtor].hasRejected {
			d.isPostedLater[getObligationKey(command)] =
				hold.Held && strings.HasPrefix(command.Reapplication.GetAwaitedRequestId(), debitsIDPrefix)
		}
		return
	case *pb.LedgerCommand_Post:
		if d.payers[kind.Post.Debtor].hasRejected {
			d.isPostedLater[getObligationKey(command)] = true
		}
		return
	default:
		return
	}
	debits := d.payers[payer]
	debits.digest += xxhash.Sum64String(requestID)
	// A duplicate's rejection is final. SUSPENDED replaces INSUFFICIENT_FUNDS once a later suspension has applied.
	code := result.Error.GetCode()
	if !result.Duplicate &&
		(code == pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS || code == pb.ErrorCode_ERROR_CODE_SUSPENDED) {
		debits.hasRejected = true
	}
	d.payers[payer] = debits
}

// needsHold decides for an open debt of a payer with a rejected debit. The undone cycles paid claimedAmount of it.
// Once a later write has spent a debit's funds, that debit can depend on any undone cycle. So if isStalled, no hold
// blocks one.
func (d *debitIndex) needsHold(debt *pb.Obligation, claimedAmount int64, isStalled bool) bool {
	key := obligationKey{debt.Debtor, debt.Id}
	mayFundDebit := claimedAmount > 0 && (isStalled || !d.isPostedLater[key])
	return !mayFundDebit && claimedAmount+d.paidAmounts[key] < debt.Amount
}

// planFundsHolds applies to state, and returns, the holds for the payers with a rejected debit and the releases for the
// others. It follows planHolds, and leaves the debts with a rejected restriction to that.
func (r *ledgerReapplication) planFundsHolds(
	ctx context.Context, state ledgerCopy, index *debitIndex, restrictions map[obligationKey]restriction,
) (commands []*pb.LedgerCommand, err error) {
	var claimedAmounts map[obligationKey]int64
	isStalled := !r.isPaused && !r.isAnyPaused && !slices.Contains(r.isNew, true)
	err = state.visitOpenObligations(func(debt *pb.Obligation) (err error) {
		key := obligationKey{debt.Debtor, debt.Id}
		debits, hasDebits := index.payers[key.debtor]
		if !hasDebits || restrictions[key].rejectedLine != 0 {
			return ctx.Err()
		}
		if debits.hasRejected && claimedAmounts == nil {
			if claimedAmounts, err = r.readClaimedAmounts(); err != nil {
				return err
			}
		}
		isHeld := debits.hasRejected && index.needsHold(debt, claimedAmounts[escapeKey(key)], isStalled)
		if !isHeld && !debt.HeldByDebtor {
			return ctx.Err()
		}
		holdID := ""
		if isHeld {
			// A hold that somebody has released is a duplicate, and so is not placed again.
			holdID = fmt.Sprintf("reapply-funds-%s-%x", r.config.ClusterID, debits.digest^xxhash.Sum64String(key.id))
		}
		command := buildHoldChange(key, holdID, debits.getAwaitedID())
		result, err := state.execute(command)
		if err != nil || result.Error != nil {
			return err
		}
		isChanged := !result.Duplicate && result.Obligation.HeldByDebtor != debt.HeldByDebtor
		if isChanged {
			commands = append(commands, command)
		}
		if isChanged && !isHeld && debits.hasRejected {
			// The operator repeats the command until a run applies nothing, so this must count as progress.
			r.result.addCounts("release of a hold", WriteCounts{Applied: 1})
		}
		if isHeld && (isChanged || result.Duplicate && debt.HeldByDebtor) {
			r.result.HeldDebts = append(r.result.HeldDebts, HeldDebt{r.config.ID, key.debtor, key.id})
		}
		return ctx.Err()
	})
	return commands, err
}

// buildPaymentReleases returns the release that precedes each line of settledHeldDebts, because a settled debt accepts
// none. The ledger ignores it for a debtor's own hold.
func (d *debitIndex) buildPaymentReleases() map[int]*pb.LedgerCommand {
	releases := map[int]*pb.LedgerCommand{}
	for lineNumber, key := range d.settledHeldDebts {
		releases[lineNumber] = buildHoldChange(key, "", d.payers[key.debtor].getAwaitedID())
	}
	return releases
}

func (c ledgerCopy) visitOpenObligations(visit func(*pb.Obligation) error) error {
	query := &pb.ObligationsQuery{State: pb.ObligationState_OBLIGATION_STATE_OPEN, Limit: math.MaxUint32}
	for {
		page, rejection := c.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Obligations{Obligations: query}})
		if rejection != nil {
			return rejection
		}
		for _, debt := range page.Obligations {
			if err := visit(debt); err != nil {
				return err
			}
		}
		if query.PageToken = page.NextPageToken; len(query.PageToken) == 0 {
			return nil
		}
	}
}

// escapeKey returns key as the cells of legs.csv have it.
func escapeKey(key obligationKey) obligationKey {
	for _, text := range []*string{&key.debtor, &key.id} {
		if csvcell.IsFormula(*text) {
			*text = "'" + *text
		}
	}
	return key
}

func (r *ledgerReapplication) checkLegsDigest(path, actual string) error {
	if r.legsSHA256 == "" || r.legsSHA256 == actual {
		return nil
	}
	return fmt.Errorf("%s has been changed, for example by a spreadsheet: it has sha256=%s, but %s has legs_sha256=%s; "+
		"use the original file, or correct its rows, IDs and amounts and delete legs_sha256",
		path, actual, lossFileName, r.legsSHA256)
}

// readClaimedAmounts returns what the undone cycles paid of each of the ledger's obligations, keyed by escapeKey.
func (r *ledgerReapplication) readClaimedAmounts() (map[obligationKey]int64, error) {
	path := filepath.Join(r.directory, dayfile.LegsFile)
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	digest := sha256.New()
	reader, amounts := csv.NewReader(io.TeeReader(file, digest)), map[obligationKey]int64{}
	columns := []string{"cycle_id", "leg_index", "ledger", "payer", "payee", "obligation_id", "amount"}
	if header, err := reader.Read(); err != nil || !slices.Equal(header[:min(len(header), len(columns))], columns) {
		return nil, errors.Join(fmt.Errorf(`%s has header=%q, expected the unchanged file of "cervane cluster restore", `+
			"which starts with %q", path, header, columns), err)
	}
	for rowNumber, ledgerID := 2, strconv.Itoa(int(r.config.ID)); ; rowNumber++ {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return amounts, r.checkLegsDigest(path, hex.EncodeToString(digest.Sum(nil)))
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		getCell := func(column string) string { return cells[slices.Index(columns, column)] }
		if getCell("ledger") != ledgerID {
			continue
		}
		amount, err := money.Parse(getCell("amount"), r.decimalPlaces)
		if err != nil {
			return nil, fmt.Errorf("%s, row %d: amount=%q: %w", path, rowNumber, getCell("amount"), err)
		}
		amounts[obligationKey{getCell("payer"), getCell("obligation_id")}] += amount
	}
}
