package swap

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// brailleBlank is drawn as a space, but belongs to none of Unicode's space or ignorable classes.
const brailleBlank = '\u2800'

// homoglyphs maps case-folded Cyrillic and Greek letters, dashes and
// apostrophes to the ASCII character that their upper or lower case is drawn as.
var homoglyphs = map[rune]rune{
	'а': 'a', 'в': 'b', 'с': 'c', 'е': 'e', 'н': 'h', 'і': 'i', 'ј': 'j', 'к': 'k', 'м': 'm', 'о': 'o', 'р': 'p',
	'ѕ': 's', 'т': 't', 'х': 'x', 'у': 'y',
	'α': 'a', 'β': 'b', 'ε': 'e', 'η': 'h', 'ι': 'i', 'κ': 'k', 'μ': 'm', 'ν': 'n', 'ο': 'o', 'ρ': 'p', 'τ': 't',
	'χ': 'x', 'υ': 'y', 'ζ': 'z',
	'\u2010': '-', '\u2012': '-', '\u2013': '-', '\u2014': '-', '\u2212': '-',
	'\u2018': '\'', '\u2019': '\'', '\u02bc': '\'', brailleBlank: ' ',
}

// GetLookalikeKey returns a key that is equal for names that differ only in
// letter case, Unicode normalization, the kind or number of spaces, padding,
// invisible characters or homoglyphs. The result depends on the Unicode version,
// so a state machine must not call it.
func GetLookalikeKey(name string) string {
	if isPrintableASCII(name) {
		name = strings.ToLower(name)
	} else {
		folded := cases.Fold().String(norm.NFKD.String(name))
		name = norm.NFKD.String(strings.Map(replaceHomoglyph, norm.NFKD.String(folded)))
	}
	if !strings.ContainsFunc(name, unicode.IsSpace) {
		return name
	}
	return strings.Join(strings.Fields(name), " ")
}

// replaceHomoglyph returns -1 for an invisible character, which strings.Map drops.
func replaceHomoglyph(character rune) rune {
	if replacement, found := homoglyphs[character]; found {
		return replacement
	}
	if isInvisible(character) {
		return -1
	}
	return character
}

func isInvisible(character rune) bool {
	return character >= utf8.RuneSelf &&
		unicode.In(character, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point)
}

// ValidateNewID is ValidateID for an ID or name that is being created, which
// must also have no padding. Stored IDs may have it, so look-ups use ValidateID.
func ValidateNewID(field, value string) *pb.Error {
	if err := ValidateID(field, value); err != nil {
		return err
	}
	first, _ := utf8.DecodeRuneInString(value)
	last, _ := utf8.DecodeLastRuneInString(value)
	if isPadding(first) || isPadding(last) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"%s=%+q begins or ends with a space or an invisible character", field, value)
	}
	return nil
}

func isPadding(character rune) bool {
	return unicode.IsSpace(character) || character == brailleBlank || isInvisible(character)
}
