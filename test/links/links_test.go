// Package links checks that the documents and the source comments refer only to
// files and headings that exist.
package links

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	markdownLinkPattern = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	// documentPathPattern matches a path from the repository's root, in any text.
	documentPathPattern = regexp.MustCompile(`(?m)(?:^|[^\w/.-])((?:docs|journal)/[\w/-]+\.\w+)`)
	codeBlockPattern    = regexp.MustCompile("(?ms)^```.*?^```")
	headingPattern      = regexp.MustCompile(`(?m)^#+ +(.+)$`)
	// anchorExclusionPattern matches what GitHub drops from a heading to form its anchor.
	anchorExclusionPattern = regexp.MustCompile(`[^\pL\pN _-]`)

	checkedExtensions  = []string{".md", ".go", ".proto", ".sh", ".py", ".js", ".yml", ".pml"}
	skippedDirectories = []string{".git", "bin", "node_modules", "testdata"}
)

func TestRepositoryHasNoBrokenReference(t *testing.T) {
	for _, reference := range findBrokenReferences(t, os.DirFS("../..")) {
		t.Errorf("%s: the target does not exist", reference)
	}
}

func TestBrokenReferencesAreFound(t *testing.T) {
	// The directory name is a separate constant so that the check of this file finds no path.
	const directory = "docs"
	repository := fstest.MapFS{
		"README.md": {Data: []byte("[a](" + directory + "/api.md#error-codes) [b](https://example.com/missing)")},
		"main.go":   {Data: []byte("// See " + directory + "/api.md and " + directory + "/missing.md.")},

		directory + "/api.md": {Data: []byte("## Error `codes`\n[a](../README.md) [b](absent.md) [c](#paging)")},
	}
	expected := []string{
		directory + "/api.md -> absent.md", directory + "/api.md -> #paging", "main.go -> " + directory + "/missing.md",
	}
	if actual := findBrokenReferences(t, repository); !slices.Equal(actual, expected) {
		t.Errorf("findBrokenReferences() = %q, expected %q", actual, expected)
	}
}

// findBrokenReferences returns "file -> target" for each target that repository lacks.
func findBrokenReferences(t *testing.T, repository fs.FS) (broken []string) {
	t.Helper()
	err := fs.WalkDir(repository, ".", func(filePath string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains(skippedDirectories, entry.Name()):
			return fs.SkipDir
		case entry.IsDir() || !slices.Contains(checkedExtensions, path.Ext(filePath)):
			return nil
		}
		content, err := fs.ReadFile(repository, filePath)
		for _, target := range findBrokenTargets(repository, filePath, string(content)) {
			broken = append(broken, filePath+" -> "+target)
		}
		return err
	})
	if err != nil {
		t.Fatalf("walk the repository: %v", err)
	}
	return broken
}

func findBrokenTargets(repository fs.FS, filePath, content string) (targets []string) {
	for _, match := range documentPathPattern.FindAllStringSubmatch(content, -1) {
		if !hasTarget(repository, match[1], "") {
			targets = append(targets, match[1])
		}
	}
	if path.Ext(filePath) != ".md" {
		return targets
	}
	prose := codeBlockPattern.ReplaceAllString(content, "")
	for _, match := range markdownLinkPattern.FindAllStringSubmatch(prose, -1) {
		relativePath, anchor, _ := strings.Cut(match[1], "#")
		targetPath := filePath
		if relativePath != "" {
			targetPath = path.Join(path.Dir(filePath), relativePath)
		}
		if isURL := strings.Contains(relativePath, ":"); !isURL && !hasTarget(repository, targetPath, anchor) {
			targets = append(targets, match[1])
		}
	}
	return targets
}

// hasTarget reports whether targetPath exists and, unless anchor is empty, has a heading with that anchor.
func hasTarget(repository fs.FS, targetPath, anchor string) bool {
	if anchor == "" {
		_, err := fs.Stat(repository, targetPath)
		return err == nil
	}
	content, err := fs.ReadFile(repository, targetPath)
	return err == nil &&
		slices.ContainsFunc(headingPattern.FindAllStringSubmatch(string(content), -1), func(heading []string) bool {
			words := anchorExclusionPattern.ReplaceAllString(strings.ToLower(heading[1]), "")
			return strings.ReplaceAll(words, " ", "-") == anchor
		})
}
