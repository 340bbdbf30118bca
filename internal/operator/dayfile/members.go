package dayfile

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/settlement/swap"
)

// Member is one row of a file of members.
type Member struct {
	Row         int
	Participant string
	// Ledger is the ledger of the controls, or 0 for all.
	Ledger uint32
	// EscrowCap and HasMandate are nil for an empty cell.
	EscrowCap  *int64
	HasMandate *bool
}

var (
	// countedTotalsLabel matches "Total: 25" and "Total (25 members)".
	countedTotalsLabel = regexp.MustCompile(
		`(?i)^` + totalsWords + `(:| ?\(\d| \d+( \pL+)?$| (members|participants|rows)\b)`)
	// pageArtifact matches a Markdown fence on a name's line, and a footer such as "Page 1 of 2".
	pageArtifact  = regexp.MustCompile("(?i)```|~~~|^(page|seite) \\d+( ?(of|von|/) ?\\d+)?$")
	mandateValues = map[string]bool{
		"yes": true, "y": true, "true": true, "1": true, "grant": true, "granted": true,
		"no": false, "n": false, "false": false, "0": false, "withdraw": false, "withdrawn": false,
	}
)

// LoadMembers reads and checks the file of members at path. It leaves look-alikes
// to the registry, which knows the spelling that is a member's.
func (r *Reader) LoadMembers(path string) ([]Member, error) {
	layout := schema{
		columns:         []string{"participant", "cap", "mandate", "ledger", "currency"},
		requiredColumns: []string{"participant"},
		headerNames:     r.options.HeaderNames, numberColumn: "cap",
	}
	type controlKey struct {
		accountKey
		column string
	}
	r.ExceptionNames = map[int]string{}
	firstRows := map[controlKey]int{}
	members, err := loadRows(r, path, layout, func(r *row) Member {
		isMalformed := r.err != nil
		member := r.getMember()
		r.checkCutMember(member)
		r.recordException(member.Participant, isMalformed)
		for _, column := range []string{"cap", "mandate"} {
			if r.err != nil || r.getCell(column) == "" {
				continue
			}
			key := controlKey{accountKey{member.Participant, member.Ledger}, column}
			firstRows[key] = cmp.Or(firstRows[key], r.number)
			if firstRows[key] != r.number {
				r.rejectColumn(column, fmt.Errorf("row %d already sets it for this participant", firstRows[key]))
			}
		}
		return member
	})
	if err != nil {
		return nil, err
	}
	return members, r.checkRowCount(path, len(members)+r.invalidRowCount)
}

func (r *row) getMember() Member {
	name := strings.Clone(r.getName("participant", swap.ValidateParticipant))
	if strictTotalsLabel.MatchString(name) || countedTotalsLabel.MatchString(name) {
		r.failCheck(CheckTotals, "participant", errUnskippedTotalsRow)
	}
	if pageArtifact.MatchString(name) {
		r.failCheck(CheckPageFooter, "participant", errors.New("has a Markdown code fence or is a page footer; delete that"))
	}
	member := Member{Row: r.number, Participant: name}
	if r.getCell("ledger") != "" || r.source.options.Ledger != 0 {
		member.Ledger = r.selectLedger("")
	}
	if r.getCell("cap") != "" {
		member.EscrowCap = new(r.getCap(member.Ledger))
	}
	if text := r.getCell("mandate"); text != "" {
		hasMandate, isKnown := mandateValues[strings.ToLower(text)]
		if !isKnown {
			r.rejectColumn("mandate", errors.New("expected yes or no"))
		}
		member.HasMandate = &hasMandate
	}
	return member
}

// checkCutMember refuses the file's last row if further characters could change its name or its controls.
func (r *row) checkCutMember(member Member) {
	if r.err != nil || !r.source.options.IsEnabled(CheckControlTotal) {
		return
	}
	column := r.findCutColumn(func() uint32 { return member.Ledger })
	hasControl := member.EscrowCap != nil || member.HasMandate != nil
	if column != "" && (column != "ledger" || hasControl) {
		r.rejectColumn(column, newDamageError(cutCellCause, false))
	}
}

// recordException adds the row to ExceptionNames if it may be for one ledger. isMalformed says that its cells may be misaligned.
func (r *row) recordException(name string, isMalformed bool) {
	invalidColumn := ""
	if r.err != nil {
		invalidColumn = r.err.Column
	}
	if !r.hasColumn("ledger") || r.getCell("ledger") == "" && invalidColumn != "ledger" && !isMalformed {
		return
	}
	if isMalformed || invalidColumn == "participant" {
		name = ""
	}
	r.source.ExceptionNames[r.number] = name
}

// getCap returns the cap in minor units of ledger, or of every ledger for 0.
func (r *row) getCap(ledger uint32) int64 {
	currencies := r.source.format.Currencies
	if ledger == 0 && slices.ContainsFunc(currencies, func(code string) bool { return code != currencies[0] }) {
		r.rejectColumn("cap", errors.New("the ledgers differ in currency; give the row a ledger, or pass --ledger"))
	}
	ledger = max(ledger, 1)
	r.checkCurrency(ledger)
	return r.getMoney(ledger, 0, swap.MaxAmount)
}
