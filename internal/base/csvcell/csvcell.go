// Package csvcell encodes users' text as CSV cells that a spreadsheet keeps as text.
package csvcell

import "strings"

// Separators are the characters that a reader may take for the end of a cell.
const Separators = ",;\t|"

// AppendText appends a cell and a comma. Text that a spreadsheet would run as a formula gets a leading apostrophe.
func AppendText(buffer []byte, text string) []byte {
	if IsFormula(text) {
		text = "'" + text
	}
	if strings.ContainsAny(text, "\"\r\n"+Separators) {
		text = `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
	}
	return append(append(buffer, text...), ',')
}

// IsFormula reports whether a spreadsheet would evaluate text.
func IsFormula(text string) bool {
	if text == "" || !strings.ContainsRune("=+-@\t\r", rune(text[0])) {
		return false
	}
	isSignedNumber := (text[0] == '+' || text[0] == '-') && strings.Trim(text[1:], "0123456789") == ""
	return !isSignedNumber
}
