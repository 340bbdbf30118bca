package dayfile

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
)

// A table that is copied from a chat or a wiki keeps its Markdown. The opening fence precedes the header like a title.

// removeClosingFence ends the body at a code fence. Text after it is an error, because it may be rows or prose.
func (t *table) removeClosingFence() error {
	offset, row, isQuoted := 0, t.headerRow, false
	for line := range bytes.Lines(t.body) {
		row++
		trimmed := bytes.TrimLeft(line, " \t")
		if !isQuoted && (bytes.HasPrefix(trimmed, []byte("```")) || bytes.HasPrefix(trimmed, []byte("~~~"))) {
			if rest := bytes.Trim(t.body[offset:], "`~ \r\n"+separators); len(rest) > 0 {
				return fmt.Errorf("%s: row %d is a Markdown code fence, and text follows it; delete the fence and "+
					"whatever is no row", t.fileName, row)
			}
			t.body = t.body[:offset]
			return nil
		}
		offset, isQuoted = offset+len(line), isQuoted != (bytes.Count(line, []byte(`"`))%2 == 1)
	}
	return nil
}

// isMarkdownRule reports whether cells are the line below a table's header, such as |---|:--:|.
func isMarkdownRule(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool {
		return cell != "" && (strings.Trim(cell, ":-") != "" || !strings.Contains(cell, "--"))
	})
}
