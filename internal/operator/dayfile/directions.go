package dayfile

import (
	"regexp"
	"strings"
)

// The labels with which a bank statement marks the direction of an unsigned amount. RC and RD are MT940's reversals.
var (
	debitWord = regexp.MustCompile(`(?i)^(debit|débit|debet|dbit|soll|belastung|lastschrift|withdrawal|addebito|débito|debito|outgoing)$`)
	// A debitCode means a debit only in a column of directions.
	debitCode   = regexp.MustCompile(`(?i)^(d|db|dr|deb|s|af|out|uit|rc)\.?$`)
	creditLabel = regexp.MustCompile(
		`(?i)^(credit|crédit|kredit|crdt|haben|gutschrift|deposit|accredito|crédito|credito|incoming|c|cr|cre|k|h|bij|in|rd|\+)\.?$`)
	shortCode = regexp.MustCompile(`^\pL{1,3}\.?$`)
)

// isDebitAmount is false for the suffix "CR", which marks an incoming payment in a statement.
func isDebitAmount(amount string) bool {
	return isNegativeAmount(amount) && !strings.HasSuffix(strings.ToUpper(amount), "CR")
}

// directionLabels counts the cells of a column. A minus sign is usually a placeholder, and counts as empty.
type directionLabels struct {
	creditCount, debitCount, otherCount int
	hasPlusSign                         bool
}

func isMinusSign(cell string) bool { return cell == "-" || cell == "−" }

func (d *directionLabels) addCell(cell string) {
	switch {
	case cell == "" || isMinusSign(cell):
	case creditLabel.MatchString(cell):
		d.creditCount++
		d.hasPlusSign = d.hasPlusSign || cell == "+"
	case debitWord.MatchString(cell) || debitCode.MatchString(cell):
		d.debitCount++
	default:
		d.otherCount++
	}
}

// isDebit reports whether cell of this column marks a debit.
func (d *directionLabels) isDebit(cell string) bool {
	isDirectionColumn := d.otherCount == 0 || d.creditCount > 0 && d.creditCount+d.debitCount > d.otherCount
	return debitWord.MatchString(cell) || isDirectionColumn && debitCode.MatchString(cell) || d.hasPlusSign && isMinusSign(cell)
}

// mayBeDebit is true for a debitCode among other values, unless only the amounts' signs give the direction, and for an
// unknown value in a column of which at least half are labels. Beside signed amounts, a longer one is a booking text.
func (d *directionLabels) mayBeDebit(cell string, hasSignedAmounts bool) bool {
	if debitCode.MatchString(cell) {
		return d.creditCount > 0 || !hasSignedAmounts
	}
	isUnknown := cell != "" && !isMinusSign(cell) && !creditLabel.MatchString(cell) && (shortCode.MatchString(cell) || !hasSignedAmounts)
	return isUnknown && d.creditCount > 0 && d.creditCount+d.debitCount >= d.otherCount
}
