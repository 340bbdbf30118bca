package knownissue_test

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
)

func TestPageListsExactlyTheExpectedFailures(t *testing.T) {
	root, testName := os.DirFS("../.."), regexp.MustCompile(`TestKnownIssue[A-Z]\w*`)
	var defined []string
	require.NoError(t, fs.WalkDir(root, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(root, path)
		defined = append(defined, testName.FindAllString(string(source), -1)...)
		return err
	}))
	page, err := fs.ReadFile(root, "README.md")
	require.NoError(t, err)
	listed := testName.FindAllString(string(page), -1)
	for _, name := range slices.Concat(defined, listed) {
		if isDefined, isListed := slices.Contains(defined, name), slices.Contains(listed, name); isDefined != isListed {
			t.Errorf("%s has is_defined=%t and is_listed=%t, expected both", name, isDefined, isListed)
		}
	}
}
