package statement

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/settlement/archive"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The limits of the schema's types.
const (
	maxAccountIDLength = 34
	maxReferenceLength = 35
	maxLineLength      = 140
	maxFractionDigits  = 5
	maxTotalDigits     = 18
	// noCurrency is the ISO 4217 code that stands in for a ledger's own. The account's name has that.
	noCurrency = "XXX"
)

var currencyPattern = regexp.MustCompile(`^[A-Z]{3}$`)

// camtRenderer writes one Stmt for each account and day. Unpaid debts are no bookings, and are left out.
type camtRenderer struct{}

// camtPart renders one part. Its methods keep the first error.
type camtPart struct {
	*pb.AccountStatement
	output       *bytes.Buffer
	currencyCode string
	err          *pb.Error
}

func escapeText(text string) string {
	var escaped strings.Builder
	_ = xml.EscapeText(&escaped, []byte(text)) // A strings.Builder does not fail.
	return escaped.String()
}

// appendContentDigest extends the input of an ID, so that a day which is sealed again with other content gets another one.
// A day that release 0.5.0 could serve keeps the IDs of that release.
func appendContentDigest(input []byte, index *archive.Index) []byte {
	if !index.HasContentIds {
		return input
	}
	return append(input, index.SHA256[:]...)
}

// AppendHeader derives the ID and the time from the content, so that every download of a file is the same.
func (camtRenderer) AppendHeader(buffer []byte, first *pb.AccountStatement, extent Extent) []byte {
	content := fmt.Append(nil, first.Participant, first.Date, extent.LastDate, first.CutOffAtMs)
	if len(extent.ExcludedLedgers) > 0 {
		content = fmt.Append(content, extent.ExcludedLedgers)
	}
	for _, index := range extent.LastIndexes {
		content = appendContentDigest(content, index)
	}
	digest := sha256.Sum256(content)
	return fmt.Appendf(buffer, xml.Header+
		`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.053.001.08"><BkToCstmrStmt>`+"\n"+
		"<GrpHdr><MsgId>%s-%x</MsgId><CreDtTm>%s</CreDtTm></GrpHdr>\n", extent.LastDate, digest[:12],
		formatTime(first.CutOffAtMs))
}

func (camtRenderer) AppendFooter(buffer []byte) []byte {
	return append(buffer, "</BkToCstmrStmt></Document>\n"...)
}

func (camtRenderer) AppendPart(buffer []byte, account *pb.AccountStatement, index *archive.Index) ([]byte, *pb.Error) {
	part := &camtPart{AccountStatement: account, output: bytes.NewBuffer(buffer), currencyCode: account.Currency}
	if !currencyPattern.MatchString(account.Currency) {
		part.currencyCode = noCurrency
	}
	if account.PartIndex == 0 {
		part.writeAccount(index)
		part.writeBalance("OPBD", account.OpeningBalance)
		part.writeBalance("CLBD", account.ClosingBalance)
	}
	for _, entry := range account.Entries {
		part.writeEntry(entry)
	}
	if !account.HasNextPart {
		part.output.WriteString("</Stmt>\n")
	}
	return part.output.Bytes(), part.err
}

func (p *camtPart) writeAccount(index *archive.Index) {
	id := fmt.Sprintf("%d/%s", p.Ledger, p.Participant)
	if utf8.RuneCountInString(id) > maxAccountIDLength {
		digest := sha256.Sum256([]byte(p.Participant))
		id = fmt.Sprintf("%d-%x", p.Ledger, digest[:15])
	}
	version := sha256.Sum256(appendContentDigest(fmt.Appendf(nil, "%q %d", p.Participant, p.CutOffAtMs), index))
	fmt.Fprintf(p.output, "<Stmt><Id>%s-%d-%x</Id><CreDtTm>%s</CreDtTm>\n"+
		"<Acct><Id><Othr><Id>%s</Id></Othr></Id><Ccy>%s</Ccy><Nm>Ledger %d %s</Nm><Ownr><Nm>%s</Nm></Ownr></Acct>\n",
		p.Date, p.Ledger, version[:10], formatTime(p.CutOffAtMs),
		escapeText(id), p.currencyCode, p.Ledger, escapeText(p.Currency), escapeText(p.Participant))
}

func (p *camtPart) writeBalance(code string, balance int64) {
	fmt.Fprintf(p.output, "<Bal><Tp><CdOrPrtry><Cd>%s</Cd></CdOrPrtry></Tp>%s<Dt><Dt>%s</Dt></Dt></Bal>\n",
		code, p.formatAmount(balance), p.Date)
}

// formatEntryReference derives AcctSvcrRef from the booking itself, and not from its position or business date,
// which a restore can change. Importers skip a reference that they have seen, so this input must never change.
func (p *camtPart) formatEntryReference(entry *pb.StatementEntry) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %q %d %d %q %d %d %q %q %q", p.Ledger, p.Participant, entry.TimeMs,
		entry.Kind, entry.Counterparty, entry.Amount, entry.Balance, entry.ObligationId, entry.CycleId, entry.RequestId))
	return hex.EncodeToString(digest[:16])
}

func (p *camtPart) writeEntry(entry *pb.StatementEntry) {
	amount := p.formatAmount(entry.BalanceChange)
	fmt.Fprintf(p.output,
		"<Ntry>%s<Sts><Cd>BOOK</Cd></Sts><BookgDt><DtTm>%s</DtTm></BookgDt><ValDt><Dt>%s</Dt></ValDt>"+
			"<AcctSvcrRef>%s</AcctSvcrRef><BkTxCd><Prtry><Cd>%s</Cd></Prtry></BkTxCd><NtryDtls><TxDtls>",
		amount, formatTime(entry.TimeMs), p.Date, p.formatEntryReference(entry), formatKind(entry.Kind))
	if id := cmp.Or(entry.ObligationId, entry.TradeId, entry.RequestId); id != "" &&
		utf8.RuneCountInString(id) <= maxReferenceLength {
		fmt.Fprintf(p.output, "<Refs><EndToEndId>%s</EndToEndId></Refs>", escapeText(id))
	}
	role := "Dbtr"
	if entry.BalanceChange < 0 {
		role = "Cdtr"
	}
	fmt.Fprintf(p.output, "%s<RltdPties><%s><Pty><Nm>%s</Nm></Pty></%[2]s></RltdPties>",
		amount, role, escapeText(entry.Counterparty))
	if entry.ObligationId != "" || entry.Reference != "" {
		p.writeRemittance(entry.ObligationId, entry.CounterpartyId, entry.Reference)
	}
	source := "cycle_id=" + entry.CycleId
	if entry.CycleId == "" {
		source = "request_id=" + escapeText(entry.RequestId)
	}
	fmt.Fprintf(p.output, "</TxDtls></NtryDtls><AddtlNtryInf>%s</AddtlNtryInf></Ntry>\n", source)
}

// writeRemittance writes each text that is not empty as one or more lines.
func (p *camtPart) writeRemittance(texts ...string) {
	p.output.WriteString("<RmtInf>")
	for _, text := range texts {
		for line := range slices.Chunk([]rune(text), maxLineLength) {
			fmt.Fprintf(p.output, "<Ustrd>%s</Ustrd>", escapeText(string(line)))
		}
	}
	p.output.WriteString("</RmtInf>")
}

// formatAmount returns the elements Amt and CdtDbtInd. It never rounds.
func (p *camtPart) formatAmount(minorUnits int64) string {
	indicator := "CRDT"
	if minorUnits < 0 {
		indicator, minorUnits = "DBIT", -minorUnits
	}
	text := money.Format(minorUnits, int(p.DecimalPlaces))
	whole, fraction, _ := strings.Cut(text, ".")
	significant := strings.TrimRight(fraction, "0")
	if p.err == nil && (len(significant) > maxFractionDigits || len(whole)+len(significant) > maxTotalDigits) {
		p.err = pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT,
			"amount=%s on ledger=%d and date=%s exceeds the %d digits or %d decimals of camt.053; use the CSV format",
			text, p.Ledger, p.Date, maxTotalDigits, maxFractionDigits)
	}
	if len(fraction) > maxFractionDigits || len(whole)+len(fraction) > maxTotalDigits {
		text = strings.TrimSuffix(whole+"."+significant, ".")
	}
	return fmt.Sprintf(`<Amt Ccy="%s">%s</Amt><CdtDbtInd>%s</CdtDbtInd>`, p.currencyCode, text, indicator)
}
