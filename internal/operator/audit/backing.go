package audit

import pb "github.com/cervane/cervane/proto/cervane/v1"

// A backed ledger credits only the deposits of its vault, each once. Whether the chain has them is checked by the
// vault's adapter, against the digest that the ledger keeps.

func (l *ledgerAudit) observeBackedTransfer(event *pb.TransferEvent) {
	if l.funding.IsBacked && event.Payer == issuer {
		l.requireNoUnbackedCredit()
		l.fundingBatch.credit = getTransferWrite(event)
	}
}

func (l *ledgerAudit) requireNoUnbackedCredit() {
	if credit := l.fundingBatch.credit; credit != (write{}) {
		l.addViolation(checkBalances, "the %s issues funds on a backed ledger, but no deposit in its vault follows it", credit)
		l.fundingBatch.credit = write{}
	}
}

func (l *ledgerAudit) observeChainEvent(event *pb.ChainEvent) {
	if state := &l.funding; event.Sequence != state.ChainSequence+1 && (state.ChainSequence != 0 || !l.isTruncated()) {
		l.addViolation(checkBalances, "the vault's event with sequence=%d follows sequence=%d", event.Sequence, state.ChainSequence)
	}
	l.funding.IsBacked, l.funding.ChainSequence = true, event.Sequence
	if credit := &l.fundingBatch.credit; credit.counterparty == event.Participant && credit.amount == event.Deposit {
		*credit = write{}
	}
	l.requireNoUnbackedCredit()
}
