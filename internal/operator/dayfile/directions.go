package dayfile

import (
	"regexp"
	"strings"
	"unicode"
)

const (
	// debitTerms lacks "soll", which is also a common German verb.
	debitTerms  = `debit|débit|debet|dbit|belastung|lastschrift|withdrawal|addebito|débito|debito|outgoing`
	debitWords  = debitTerms + `|soll`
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
	debitText  = regexp.MustCompile(`(?i)(^|\PL)(` + debitTerms + `|outbound|(paid|money) out)(\PL|$)|^(cargo|ausgang)$|^soll[-_]`)
	creditText = regexp.MustCompile(`(?i)(^|\PL)(` + creditWords + `|inbound|received|eingang|abono)(\PL|$)`)
	// directionHeader matches "Debit/Credit", "C/D", "Af Bij" and "Direction", but not "Member's deposit" or "Deposit(s)".
	directionHeader = regexp.MustCompile(`(?i)(^|[^\pL'’])(` + buildLabelPairPattern(`\s*[/|-]\s*`) + `|direction|cdtdbtind)(\PL|$)|` +
		`^(` + buildLabelPairPattern(`[ _](or[ _])?`) + `)([ _](indicator|ind|code|flag|mark))?$`)
	// balanceHeader matches a column whose labels may give the sign of the running balance, and so prove no credit.
	balanceHeader = regexp.MustCompile(`(?i)balance|saldo|solde`)
)

// buildLabelPairPattern returns a pattern for a debit's and a credit's label, in either order, around separator.
func buildLabelPairPattern(separator string) string {
	const creditLabels = `(` + creditWords + `)`
	return debitLabels + separator + creditLabels + `|` + creditLabels + separator + debitLabels
}

// isDebitAmount is false for the suffix "CR", which marks an incoming payment in a statement.
func isDebitAmount(amount string) bool {
	return isNegativeAmount(amount) && !strings.HasSuffix(strings.ToUpper(amount), "CR")
}

// directionLabels counts the cells of a column. A minus sign is usually a placeholder, and counts as empty.
type directionLabels struct {
	creditCount, debitCount, otherCount int
	hasPlusSign, hasDirectionHeader     bool
	hasBalanceHeader                    bool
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

// columnKind orders columns by the certainty that they give each row's direction.
type columnKind int

const (
	columnFreeText columnKind = iota
	// A columnOneDirection has only credit labels or only debit labels, so it may hold something else, such as a bank's code.
	columnOneDirection
	// columnDirections has a directionHeader, or labels of both directions.
	columnDirections
)

func (d *directionLabels) isDirectionColumn() bool {
	return d.otherCount == 0 || d.creditCount > 0 && d.creditCount+d.debitCount > d.otherCount
}

func (d *directionLabels) getColumnKind() columnKind {
	switch {
	case d.hasDirectionHeader:
		return columnDirections
	case !d.isDirectionColumn():
		return columnFreeText
	case d.creditCount > 0 && d.debitCount > 0 || d.hasPlusSign:
		return columnDirections
	}
	return columnOneDirection
}

// isDebit reports whether cell of this column marks a debit.
func (d *directionLabels) isDebit(cell string) bool {
	return debitWord.MatchString(cell) || d.isDirectionColumn() && debitCode.MatchString(cell) || d.hasPlusSign && isMinusSign(cell)
}

// isBookingText matches the label that a collected direct debit, which is a credit, has too.
func isBookingText(cell string) bool { return strings.EqualFold(cell, "lastschrift") }

func isExactDebitWord(cell string) bool { return debitWord.MatchString(cell) && !isBookingText(cell) }

// isDefiniteDebit reports whether cell marks a debit and has no other plausible reading.
func (d *directionLabels) isDefiniteDebit(cell string, hasSignedAmounts bool) bool {
	switch {
	case d.hasDirectionHeader:
		return d.isDebit(cell) || debitCode.MatchString(cell) || !hasSignedAmounts && debitText.MatchString(cell) && !creditText.MatchString(cell)
	case hasSignedAmounts:
		return d.otherCount == 0 && d.creditCount > 0 && d.debitCount > 0 && d.isDebit(cell) && !isBookingText(cell)
	}
	return d.isDebit(cell) && (d.creditCount > 0 || isExactDebitWord(cell))
}

// mayBeDebit is true for a debitCode among other values, unless only the amounts' signs give the direction, and for an
// unknown value in a column of which at least half are labels. Beside signed amounts, a longer one is a booking text.
// Without them, it is also true for a debitText unless hasCreditLabel, and under a directionHeader for every text but a creditText.
func (d *directionLabels) mayBeDebit(cell string, hasSignedAmounts, hasCreditLabel bool) bool {
	if debitCode.MatchString(cell) {
		return d.creditCount > 0 || !hasSignedAmounts
	}
	if !hasSignedAmounts && (!hasCreditLabel && debitText.MatchString(cell) ||
		d.hasDirectionHeader && strings.ContainsFunc(cell, unicode.IsLetter) && !creditText.MatchString(cell)) {
		return true
	}
	isUnknown := cell != "" && !isMinusSign(cell) && !creditLabel.MatchString(cell) && (shortCode.MatchString(cell) || !hasSignedAmounts)
	return isUnknown && d.creditCount > 0 && d.creditCount+d.debitCount >= d.otherCount
}
