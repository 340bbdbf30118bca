package dayfile

import (
	"regexp"
	"strings"
	"unicode"
)

const (
	debitWords  = `debit|débit|debet|dbit|soll|belastung|lastschrift|withdrawal|addebito|débito|debito|outgoing`
	debitCodes  = `d|db|dr|deb|s|af|out|uit|rc`
	creditWords = `credit|crédit|kredit|crdt|haben|gutschrift|deposit|accredito|crédito|credito|incoming|c|cr|cre|k|h|bij|in|rd`
	debitLabels = `(` + debitWords + `|` + debitCodes + `)`
)

// The labels with which a bank statement marks the direction of an unsigned amount. RC and RD are MT940's reversals.
var (
	debitWord = regexp.MustCompile(`(?i)^(` + debitWords + `)$`)
	// A debitCode means a debit only in a column of directions.
	debitCode   = regexp.MustCompile(`(?i)^(` + debitCodes + `)\.?$`)
	creditLabel = regexp.MustCompile(`(?i)^(` + creditWords + `|\+)\.?$`)
	shortCode   = regexp.MustCompile(`^\pL{1,3}\.?$`)
	// debitText and creditText match a text that suggests a direction, such as "ACH_DEBIT" and "Paid in".
	debitText  = regexp.MustCompile(`(?i)(^|\PL)(` + debitWords + `|outbound|(paid|money) out)(\PL|$)|^(cargo|ausgang)$`)
	creditText = regexp.MustCompile(`(?i)(^|\PL)(` + creditWords + `|inbound|eingang|abono)(\PL|$)`)
	// directionHeader matches "Debit/Credit", "C/D" and "Direction".
	directionHeader = regexp.MustCompile(
		`(?i)(^|\PL)(` + debitLabels + `\PL+(` + creditWords + `)|(` + creditWords + `)\PL+` + debitLabels + `|direction)(\PL|$)`)
)

// isDebitAmount is false for the suffix "CR", which marks an incoming payment in a statement.
func isDebitAmount(amount string) bool {
	return isNegativeAmount(amount) && !strings.HasSuffix(strings.ToUpper(amount), "CR")
}

// directionLabels counts the cells of a column. A minus sign is usually a placeholder, and counts as empty.
type directionLabels struct {
	creditCount, debitCount, otherCount int
	hasPlusSign, hasDirectionHeader     bool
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
// Without them, it is also true for a debitText, and under a directionHeader for every text but a creditText.
func (d *directionLabels) mayBeDebit(cell string, hasSignedAmounts bool) bool {
	if debitCode.MatchString(cell) {
		return d.creditCount > 0 || !hasSignedAmounts
	}
	if !hasSignedAmounts && (debitText.MatchString(cell) ||
		d.hasDirectionHeader && strings.ContainsFunc(cell, unicode.IsLetter) && !creditText.MatchString(cell)) {
		return true
	}
	isUnknown := cell != "" && !isMinusSign(cell) && !creditLabel.MatchString(cell) && (shortCode.MatchString(cell) || !hasSignedAmounts)
	return isUnknown && d.creditCount > 0 && d.creditCount+d.debitCount >= d.otherCount
}
