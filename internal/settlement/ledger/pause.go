package ledger

import (
	"regexp"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const maxPauseLeaseMS = 24 * 3_600_000

// backupIDPattern matches the request IDs of a backup. Tools and gateways of release 0.3.0 send no for_backup.
var backupIDPattern = regexp.MustCompile(`^backup-[A-Z2-7]{26}$`)

// From version 4 on, an operator and a backup each have a lease, and a leased pause ends with the later one.
// While only the backup's runs, resumeAtMS is in the past.

// changePause stops or resumes new reservations. Locks, claims and refunds continue.
func (l *Ledger) changePause(command *pb.SetPausedCommand) *pb.LedgerResult {
	if command.Paused {
		l.keepVaultSuspension()
	}
	switch leaseMS := command.GetLeaseMs(); {
	case command.LeaseMs == nil:
		if !command.Paused || command.ResumePayments {
			if err := l.checkPayoutsKnown(); err != nil && l.paymentsSuspended {
				return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%s, so it cannot resume yet", err.Message)
			}
			if rejection := l.checkResumable(); rejection != nil {
				return rejection
			}
			l.paymentsSuspended = false
			l.endCompletion()
		}
		l.setPaused(command.Paused, 0)
	case !command.Paused || leaseMS < 0 || leaseMS > maxPauseLeaseMS:
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"paused=%t and lease_ms=%d, expected paused=true and 0 to %d", command.Paused, leaseMS, maxPauseLeaseMS)
	case l.paused && l.resumeAtMS == 0:
		// Only an operator ends a pause that has no lease.
	case l.version >= machine.VersionBackupLease && (command.ForBackup || backupIDPattern.MatchString(command.RequestId)):
		l.changeBackupLease(leaseMS)
	case leaseMS == 0 && l.backupResumeAtMS <= l.timeMS:
		l.setPaused(false, 0)
	default:
		l.setPaused(true, l.timeMS+leaseMS)
	}
	return accepted
}

// changeBackupLease leaves an operator's lease as it is.
func (l *Ledger) changeBackupLease(leaseMS int64) {
	l.backupResumeAtMS = l.timeMS + leaseMS
	if !l.paused && leaseMS > 0 {
		l.setPaused(true, l.timeMS)
	}
	l.expirePauseLease()
}

// isPausedOnlyByBackup is true for every leased pause before version 4.
func (l *Ledger) isPausedOnlyByBackup() bool {
	return l.resumeAtMS != 0 && (l.version < machine.VersionBackupLease || l.resumeAtMS <= l.timeMS)
}

func (l *Ledger) expirePauseLease() {
	if l.resumeAtMS != 0 && l.timeMS >= max(l.resumeAtMS, l.backupResumeAtMS) {
		l.setPaused(false, 0)
	}
}

func (l *Ledger) setPaused(paused bool, resumeAtMS int64) {
	l.paused, l.resumeAtMS = paused, resumeAtMS
	if resumeAtMS == 0 {
		l.backupResumeAtMS = 0
	}
	// The last such event of a retired ledger announces its retirement.
	if !l.isRetired() || l.version < machine.VersionGuardTable {
		l.emitPaused()
	}
}
