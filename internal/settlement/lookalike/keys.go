// Package lookalike finds names and IDs that a reader could take for each other.
package lookalike

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/mtibben/confusables"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// brailleBlank is drawn as a space, but belongs to none of Unicode's space or ignorable classes.
const brailleBlank = '\u2800'

// smallPalochka is drawn as l, although the confusables data has only i for it.
const smallPalochka = '\u04cf'

// GetKeys returns the distinct keys of name. Two names share a key if they differ only in letter case,
// Unicode normalization, the kind or number of spaces, padding, invisible characters, or characters that Unicode's
// confusables data (UTS #39) equates. ASCII letters and digits stay distinct from each other. The result depends on
// the Unicode version, so a state machine must not call it.
//
// One key cannot do, because a letter's two cases may resemble different letters: ν resembles v, and Ν resembles N.
// A name with many look-alikes of I and l has a key with wildcards, which only a WildcardIndex compares.
func GetKeys(name string) []string {
	if swap.IsPrintableASCII(name) {
		return []string{collapseSpaces(strings.ToLower(name))}
	}
	normalized := normalizeName(name)
	folded := foldCase(normalized)
	keys := []string{collapseSpaces(folded)}
	prototypes := prototypeCache{}
	spellings := []string{normalized, folded, strings.ToUpper(folded)}
	spellings = append(spellings, prototypes.listCapitalSpellings(normalized)...)
	if canonical := normalizeCanonically(name); canonical != normalized {
		spellings = append(append(spellings, canonical), prototypes.listCapitalSpellings(canonical)...)
	}
	for _, spelling := range spellings {
		key := collapseSpaces(foldCase(prototypes.replaceConfusables(spelling)))
		if !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

func normalizeName(name string) string {
	return norm.NFKD.String(strings.Map(normalizeCharacter, name))
}

// numeralReplacer splits the Roman numerals II and III, each of whose strokes can stand for I or l.
var numeralReplacer = strings.NewReplacer("\u2161", "\u2160\u2160", "\u2162", "\u2160\u2160\u2160")

// normalizeCanonically is normalizeName that keeps the compatibility characters. Those may resemble another letter
// than they decompose to: U+2160 decomposes to I, and resembles l.
func normalizeCanonically(name string) string {
	return numeralReplacer.Replace(norm.NFD.String(strings.Map(normalizeCharacter, name)))
}

func foldCase(name string) string { return norm.NFKD.String(cases.Fold().String(name)) }

func collapseSpaces(name string) string {
	if !strings.ContainsFunc(name, unicode.IsSpace) {
		return name
	}
	return strings.Join(strings.Fields(name), " ")
}

// normalizeCharacter returns -1 for an invisible character, which strings.Map drops.
func normalizeCharacter(character rune) rune {
	switch {
	case isInvisible(character):
		return -1
	case character == brailleBlank:
		return ' '
	case unicode.Is(unicode.Dash, character):
		return '-'
	}
	return character
}

// prototypeCache saves the look-ups of one name, which NFKD can make 18 times as long.
type prototypeCache map[rune]string

// getPrototype keeps a character of ASCII.
func (c prototypeCache) getPrototype(character rune) string {
	if character < utf8.RuneSelf {
		return string(character)
	}
	if character == smallPalochka {
		return "l"
	}
	prototype, isCached := c[character]
	if !isCached {
		// The data spells m as rn.
		prototype = strings.ReplaceAll(confusables.Skeleton(string(character)), "rn", "m")
		c[character] = prototype
	}
	return prototype
}

// replaceConfusables replaces each character with its prototype.
func (c prototypeCache) replaceConfusables(name string) string {
	var replaced strings.Builder
	for _, character := range name {
		replaced.WriteString(c.getPrototype(character))
	}
	return replaced.String()
}

func isInvisible(character rune) bool {
	return character >= utf8.RuneSelf &&
		unicode.In(character, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point)
}

// ValidateNewID is ValidateID for an ID or name that is being created, which
// must also have no padding. Stored IDs may have it, so look-ups use ValidateID.
func ValidateNewID(field, value string) *pb.Error {
	if err := swap.ValidateID(field, value); err != nil {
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
