package lookalike

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxAmbiguousLetters bounds the characters in a name's Latin-looking words that are outside ASCII and can stand for
// either I or l. Each one doubles the name's keys.
const maxAmbiguousLetters = 3

// isAmbiguous is true for a character outside ASCII that resembles I. The data spells all of those as l.
func (c prototypeCache) isAmbiguous(character rune) bool {
	return character >= utf8.RuneSelf && c.getPrototype(character) == "l"
}

// replaceCapitalI returns I for a character that resembles it.
func (c prototypeCache) replaceCapitalI(character rune) rune {
	if c.isAmbiguous(character) {
		return 'I'
	}
	return character
}

func isNonLatinLetter(character rune) bool {
	return unicode.IsLetter(character) && !unicode.Is(unicode.Latin, character)
}

// endsWord is also true for the scripts that put no space around a Latin word.
func endsWord(character rune) bool {
	return unicode.IsSpace(character) || character == '-' ||
		unicode.In(character, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul, unicode.Thai)
}

// findAmbiguousLetters returns the byte offsets of the ambiguous characters in those words of name that look Latin.
func (c prototypeCache) findAmbiguousLetters(name string) (offsets []int) {
	if !strings.ContainsFunc(name, c.isAmbiguous) {
		return nil
	}
	wordStart := 0
	for word := range strings.FieldsFuncSeq(name, endsWord) {
		wordStart += strings.Index(name[wordStart:], word)
		if !strings.ContainsFunc(c.replaceConfusables(word), isNonLatinLetter) {
			for offset, character := range word {
				if c.isAmbiguous(character) {
					offsets = append(offsets, wordStart+offset)
				}
			}
		}
		wordStart += len(word)
	}
	return offsets
}

// listCapitalSpellings returns name with I for all of its ambiguous characters, and for each subset of those that
// findAmbiguousLetters returns, unless they are more than maxAmbiguousLetters. It then has I for those that begin a word,
// which a registry before version 6 compares, and a wildcard for each.
func (c prototypeCache) listCapitalSpellings(name string) []string {
	spellings, offsets := []string{name}, c.findAmbiguousLetters(name)
	// A replacement moves only the offsets after it.
	for index := len(offsets) - 1; index >= 0 && len(offsets) <= maxAmbiguousLetters; index-- {
		for _, spelling := range spellings {
			_, size := utf8.DecodeRuneInString(spelling[offsets[index]:])
			spellings = append(spellings, spelling[:offsets[index]]+"I"+spelling[offsets[index]+size:])
		}
	}
	if len(offsets) > maxAmbiguousLetters {
		spellings = append(spellings, c.replaceInitials(name), insertWildcards(name, offsets))
	}
	return append(spellings[1:], strings.Map(c.replaceCapitalI, name))
}

// insertWildcards returns name with a wildcard for the character at each of offsets, which are ascending.
func insertWildcards(name string, offsets []int) string {
	for _, offset := range slices.Backward(offsets) {
		_, size := utf8.DecodeRuneInString(name[offset:])
		name = name[:offset] + string(wildcard) + name[offset+size:]
	}
	return name
}

// replaceInitials returns name with I for each ambiguous character that begins a word.
func (c prototypeCache) replaceInitials(name string) string {
	previous := ' '
	return strings.Map(func(character rune) rune {
		isInitial := endsWord(previous)
		if previous = character; isInitial {
			return c.replaceCapitalI(character)
		}
		return character
	}, name)
}

func isLatinLetter(character rune) bool { return unicode.Is(unicode.Latin, character) }

func isASCIILetter(character rune) bool {
	return character < utf8.RuneSelf && unicode.IsLetter(character)
}

// countAmbiguousLetters counts only in the words of name that have a character for which isRequired is true.
func countAmbiguousLetters(name string, isRequired func(rune) bool) (count int) {
	for word := range strings.FieldsFuncSeq(name, endsWord) {
		if strings.ContainsFunc(word, isRequired) {
			count += len(prototypeCache{}.findAmbiguousLetters(word))
		}
	}
	return count
}

// ValidateNewName is ValidateNewID for a member's name, whose words with Latin letters must also have few readings.
// Like GetKeys, it is not for a state machine.
func ValidateNewName(field, name string) *pb.Error {
	if err := ValidateNewID(field, name); err != nil || swap.IsPrintableASCII(name) {
		return err
	}
	// Ordinary Greek and Cyrillic words in capitals look Latin, but have no Latin letter. Roman numerals and ordinary
	// words in full width have no ASCII letter.
	count := max(countAmbiguousLetters(normalizeName(name), isLatinLetter),
		countAmbiguousLetters(normalizeCanonically(name), isASCIILetter))
	if count > maxAmbiguousLetters {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"%s=%+q has %d look-alikes of I and l in words that look Latin, expected at most %d",
			field, name, count, maxAmbiguousLetters)
	}
	return nil
}
