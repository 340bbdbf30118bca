package dayfile

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
)

func TestMarkdownIsNoMember(t *testing.T) {
	testCases := []struct{ name, content, expected string }{
		{"fence", "```csv\nparticipant\nacme\nzeta\n```\n", "[acme zeta]"},
		{"tildes", "~~~\r\nparticipant,cap\r\nacme,5\r\n~~~,\r\n\r\n", "[acme]"},
		{"table", "| participant | cap |\n|:---|---:|\n| acme | 5 |\n", "[acme]"},
		{"fence in a quoted cell", "participant,note\nacme,\"a\n```\nb\"\nzeta,\n", "[acme zeta]"},
		{"prose after the fence", "```\nparticipant\nacme\n```\nRegards\n", "row 4 is a Markdown code fence"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "members.csv")
			require.NoError(t, os.WriteFile(path, []byte(testCase.content), 0o600))
			format := Format{DecimalPlaces: []int{2}, Currencies: []string{"USD"}}
			members, err := format.NewReader(ReadOptions{}).LoadMembers(path)
			var names []string
			for _, member := range members {
				names = append(names, member.Participant)
			}
			if actual := fmt.Sprint(names, err); !strings.Contains(actual, testCase.expected) {
				t.Errorf("LoadMembers returned %s, expected %s", actual, testCase.expected)
			}
		})
	}
}
