package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A backed ledger issues funds only for the deposits in its vault that two attestors have reported, and every withdrawal
// becomes a payout. The ledger knows no chain: it has only names, addresses and amounts. See journal/decisions/vault.md.

const (
	attestorCount        = 3
	maxExcludedAddresses = 16

	// idVaultFence is a kind of used ID: a vault, with the cursor of its last fence_vault.
	idVaultFence = 'V'
)

func getVaultFenceKey(vaultID string) machine.IDKey {
	return machine.NewIDKey(idVaultFence, swap.Issuer, vaultID)
}

// fenceVault ends every binding of the vault that a gateway has checked but not yet sent to this ledger.
func (l *Ledger) fenceVault(vaultID string) *pb.LedgerResult {
	l.history.PutID(getVaultFenceKey(vaultID), machine.IDRecord{Cursor: l.cursor})
	return accepted
}

// checkVaultFence returns a retryable rejection for a binding that a fence has overtaken. It clears the command's
// vault_checked_cursor, which is no part of the write's digest, and does not apply to its approval.
func (l *Ledger) checkVaultFence(command *pb.LedgerCommand) *pb.LedgerResult {
	checkedCursor := command.VaultCheckedCursor
	if checkedCursor == nil || l.version < machine.VersionVaultFences {
		return nil
	}
	command.VaultCheckedCursor = nil
	vaultID := command.GetBindVault().GetVault().GetId()
	if fence, _ := l.history.GetID(getVaultFenceKey(vaultID)); fence.Cursor > *checkedCursor {
		return newRejection(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "another call is binding vault=%q to another ledger than %d", vaultID, l.config.ID)
	}
	return nil
}

// bindVault is final.
func (l *Ledger) bindVault(command *pb.BindVaultRequest) *pb.LedgerResult {
	vault := command.Vault
	if err := cmp.Or(validateVault(vault), l.validateVaultTexts(vault)); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	switch {
	case proto.Equal(l.backing.GetVault(), vault) && command.IsTakeover && l.backing.FirstIncarnationId != 0:
		l.backing = proto.CloneOf(l.backing)
		l.backing.FirstIncarnationId = 0
		return &pb.LedgerResult{}
	case proto.Equal(l.backing.GetVault(), vault):
		return &pb.LedgerResult{Duplicate: true}
	case l.backing != nil:
		return newRejection(pb.ErrorCode_ERROR_CODE_ALREADY_DECIDED, "ledger=%d has vault=%q", l.config.ID, l.backing.Vault.Id)
	case l.getFreeSupply() != swap.Supply:
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"ledger=%d has funds=%d that no vault backs, expected 0", l.config.ID, swap.Supply-l.getFreeSupply())
	}
	l.backing = &pb.Backing{Vault: vault}
	l.replaceIncarnation(l.timeMS)
	// A ledger that is suspended after a restore or an accepted loss may have lost its own binding.
	if l.version >= machine.VersionVaultTakeovers && !command.IsTakeover && !l.paymentsSuspended && !l.awaitsCompletion {
		l.backing.FirstIncarnationId = l.backing.IncarnationId
	}
	l.emitEvent(compact.None, compact.None, &pb.LedgerEvent{Kind: &pb.LedgerEvent_VaultId{VaultId: vault.Id}})
	return &pb.LedgerResult{}
}

func validateVault(vault *pb.Vault) *pb.Error {
	err := cmp.Or(swap.ValidateID("vault.id", vault.GetId()), swap.ValidateID("address_pattern", vault.GetAddressPattern()),
		swap.ValidateAmount("min_payout", vault.GetMinPayout()))
	for _, name := range slices.Concat(vault.GetAttestors(), vault.GetExcludedAddresses()) {
		err = cmp.Or(err, swap.ValidateID("an attestor or an address", name))
	}
	if err != nil {
		return err
	}
	if _, err := regexp.Compile(vault.AddressPattern); err != nil {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "address_pattern=%q is no regular expression", vault.AddressPattern)
	}
	distinctCount := len(slices.Compact(slices.Sorted(slices.Values(vault.Attestors))))
	if len(vault.Attestors) != attestorCount || distinctCount != attestorCount || len(vault.ExcludedAddresses) > maxExcludedAddresses {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"attestor_count=%d and excluded_address_count=%d, expected %d distinct names and at most %d addresses",
			len(vault.Attestors), len(vault.ExcludedAddresses), attestorCount, maxExcludedAddresses)
	}
	return nil
}

// validateVaultTexts refuses what would keep every attestor or every withdrawal from being accepted.
func (l *Ledger) validateVaultTexts(vault *pb.Vault) *pb.Error {
	if l.version < machine.VersionCaselessVaultAddresses {
		return nil
	}
	if _, err := regexp.Compile(l.anchorAddressPattern(vault)); err != nil {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "address_pattern=%q leaves a quotation open", vault.GetAddressPattern())
	}
	for _, text := range slices.Concat(vault.GetAttestors(), vault.GetExcludedAddresses()) {
		if text != strings.TrimSpace(text) {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "the attestor or address %q begins or ends with a space", text)
		}
	}
	return nil
}

func (l *Ledger) anchorAddressPattern(vault *pb.Vault) string {
	if l.version < machine.VersionCaselessVaultAddresses {
		return "^(?:" + vault.GetAddressPattern() + ")$"
	}
	return "^(?i:" + vault.GetAddressPattern() + ")$"
}

// attestEvents records the report of the current actor, and applies its events if another attestor has reported the same.
// It is idempotent, and a stale report at most replaces a newer one, so it needs no request ID.
func (l *Ledger) attestEvents(command *pb.AttestCommand) *pb.LedgerResult {
	attestor := l.describeActor().Subject
	if !slices.Contains(l.backing.GetVault().GetAttestors(), attestor) {
		return newRejection(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "%q is no attestor of ledger=%d", attestor, l.config.ID)
	}
	if l.isActorDelegated {
		return &pb.LedgerResult{Error: swap.NewDelegationError("report a vault's events")}
	}
	if err := swap.ValidateChainEvents(command.Events); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	if command.Events[0].Sequence != l.backing.LastEvent.GetSequence()+1 {
		return accepted
	}
	if rejection := l.checkVaultUnused(command.Events); rejection != nil {
		return rejection
	}
	lastEvent, next := command.Events[len(command.Events)-1], proto.CloneOf(l.backing)
	report := &pb.Attestation{
		Attestor: attestor, LastSequence: lastEvent.Sequence, EventsSha256: pb.ExtendChainDigest(next.EventsSha256, command.Events),
	}
	next.Attestations = slices.DeleteFunc(next.Attestations, func(other *pb.Attestation) bool { return other.Attestor == attestor })
	if !slices.ContainsFunc(next.Attestations, func(other *pb.Attestation) bool { return bytes.Equal(other.EventsSha256, report.EventsSha256) }) {
		next.Attestations, l.backing = append(next.Attestations, report), next
		return accepted
	}
	if rejection := l.checkDepositsFit(command.Events); rejection != nil {
		return rejection
	}
	// Such a ledger opens no account yet, and would return a member's deposit.
	if rejection := l.checkControlsInherited(); rejection != nil && l.version >= machine.VersionFirstDeposits {
		return rejection
	}
	next.Attestations, next.LastEvent, next.EventsSha256, l.backing = nil, lastEvent, report.EventsSha256, next
	// The effects are the cluster's own, not those of the attestor that came second.
	defer l.setActor(l.actor)
	l.setActor(wire.Actor{})
	// The vault already has each deposit, so the refusal of a new account would return a member's.
	defer func(hasShortage bool) { l.hasShortage = hasShortage }(l.hasShortage)
	l.hasShortage = false
	l.applyChainEvents(command)
	l.confirmPaidWithdrawals()
	l.updateVaultSuspension()
	return accepted
}

// applyChainEvents decides which deposits go back. In a lost interval, the chain does not show whether a later payout has
// returned a deposit, or was a withdrawal that it funded. Such a deposit is credited, so that an operator decides.
func (l *Ledger) applyChainEvents(command *pb.AttestCommand) {
	isFirstIncarnation := l.startsFirstIncarnation(command.Events)
	hasNewRule := l.version >= machine.VersionLostIntervalReturns
	// The events from firstUnpaidIndex to startIndex are the deposits that directly precede the ledger's incarnation.
	startIndex := slices.IndexFunc(command.Events, func(event *pb.ChainEvent) bool { return event.IncarnationId == l.backing.IncarnationId })
	firstUnpaidIndex := swap.CountEventsBeforeLastDeposits(command.Events[:max(startIndex, 0)])
	for index, event := range command.Events {
		isCurrent, isUnpaid := isFirstIncarnation || l.backing.IsIncarnationStarted, firstUnpaidIndex <= index && index < startIndex
		isNewBinding := l.backing.FirstIncarnationId == l.backing.IncarnationId
		if hasNewRule && !isCurrent && !isUnpaid && !isNewBinding && !l.isRetired() && event.Deposit != 0 &&
			swap.ValidateParticipant("participant", event.Participant) != nil {
			event = proto.CloneOf(event)
			event.Participant = event.Address
		}
		// The attestors run through an accepted loss, so no operator can first add a lost member whose deposit has funded a payment.
		returnsUnknownName := isCurrent || hasNewRule && isUnpaid && !l.hasAcceptedLoss()
		l.applyChainEvent(event, returnsUnknownName && slices.Contains(command.UnknownNames, event.Participant))
	}
}

// startsFirstIncarnation reports whether events show that the vault has had only deposits before the ledger's incarnation.
func (l *Ledger) startsFirstIncarnation(events []*pb.ChainEvent) bool {
	index := slices.IndexFunc(events, func(event *pb.ChainEvent) bool { return event.Deposit == 0 })
	return l.version >= machine.VersionFirstIncarnationReturns && events[0].Sequence == 1 && index >= 0 &&
		events[index].IncarnationId == l.backing.IncarnationId
}

// checkDepositsFit keeps every total within the supply. A vault has the same limit.
func (l *Ledger) checkDepositsFit(events []*pb.ChainEvent) *pb.LedgerResult {
	rest := swap.Supply - l.backing.DepositedTotal
	for _, event := range events {
		if rest -= event.Deposit; rest < 0 {
			return rejectLargeDeposit(l.config.ID, event.Deposit, rest+event.Deposit)
		}
	}
	return nil
}

// applyChainEvent modifies l.backing, which no query or snapshot has yet. A deposit that no member can get goes back.
func (l *Ledger) applyChainEvent(event *pb.ChainEvent, isUnknownName bool) {
	l.backing.DepositedTotal += event.Deposit
	switch {
	case event.IncarnationId != 0:
		l.observeIncarnation(event.IncarnationId)
	case event.Deposit == 0:
		l.recordPayment(event.Address, event.PaidTotal)
	case isUnknownName || l.isRetired() || !l.creditDeposit(event):
		// A return cannot be refused, so it must not use up the members' addresses.
		if l.version >= machine.VersionWithdrawalAddresses && l.payouts.all.FindItem(event.Address) == nil {
			l.backing.ReturnAddressCount++
		}
		l.changePayout(event.Address, payoutChange{ordered: event.Deposit})
	}
	l.emitEvent(compact.None, compact.None, &pb.LedgerEvent{Kind: &pb.LedgerEvent_Chain{Chain: event}})
}

func (l *Ledger) creditDeposit(event *pb.ChainEvent) (isCredited bool) {
	if swap.ValidateParticipant("participant", event.Participant) != nil {
		return false
	}
	payee, rejection := l.openAccount(event.Participant)
	if rejection == nil {
		l.moveFunds(transfer{
			requestID: fmt.Sprint("chain-", event.Sequence), payer: l.accounts.FindNumber(swap.Issuer), payee: payee, amount: event.Deposit,
		})
	}
	return rejection == nil
}

// checkBackedTransfer returns the rejection of a deposit or a withdrawal that the ledger's vault, if any, does not allow.
func (l *Ledger) checkBackedTransfer(command *pb.TransferCommand) *pb.LedgerResult {
	const invalid = pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	vault, address := l.backing.GetVault(), strings.ToLower(command.Beneficiary)
	if vault == nil || command.Payer != swap.Issuer && command.Payee != swap.Issuer {
		return nil
	}
	if command.Payer == swap.Issuer {
		return newRejection(invalid, "ledger=%d is funded only by deposits in vault=%q", l.config.ID, vault.Id)
	}
	isAddress, _ := regexp.MatchString(l.anchorAddressPattern(vault), address)
	isExcluded := slices.ContainsFunc(vault.ExcludedAddresses, func(excluded string) bool {
		return excluded == address || strings.EqualFold(excluded, address) && l.version >= machine.VersionCaselessVaultAddresses
	})
	switch {
	case !isAddress || address == "" || isExcluded:
		return newRejection(invalid, "beneficiary=%q, but a withdrawal from ledger=%d needs an address that vault=%q can pay",
			command.Beneficiary, l.config.ID, vault.Id)
	case vault.HasEip55Checksum && !swap.HasValidEIP55Checksum(command.Beneficiary):
		return newRejection(invalid, "beneficiary=%q has a wrong EIP-55 checksum, so it is probably mistyped", command.Beneficiary)
	case command.Amount < vault.MinPayout && !l.isRepeatedPayout(command):
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT, "amount=%d is below min_payout=%d", command.Amount, vault.MinPayout)
	case l.payouts.all.FindItem(address) == nil && l.payouts.all.GetCount()-int(l.backing.ReturnAddressCount) >= maxPayoutAddresses:
		return newRejection(pb.ErrorCode_ERROR_CODE_LIMIT_REACHED,
			"ledger=%d has paid its maximum of %d addresses; use an earlier one", l.config.ID, maxPayoutAddresses)
	}
	return nil
}
