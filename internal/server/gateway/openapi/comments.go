package openapi

import (
	"fmt"
	"io/fs"
	"regexp"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
)

var (
	typeDeclaration   = regexp.MustCompile(`^(?:message|enum|service) (\w+)`)
	memberDeclaration = regexp.MustCompile(`^rpc (\w+)|(\w+) = \d+`)
)

// commentTable maps "Type" and "Type.member" to the comment above the declaration.
type commentTable map[string]string

// readComments scans .proto files that have one declaration on each line and no nested types.
func readComments(sources fs.FS) (commentTable, error) {
	names, err := fs.Glob(sources, "*.proto")
	if err != nil {
		return nil, err
	}
	comments := commentTable{}
	for _, name := range names {
		content, err := fs.ReadFile(sources, name)
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", name, err)
		}
		comments.addFile(string(content))
	}
	return comments, nil
}

func (t commentTable) addFile(content string) {
	var typeName, comment string
	for line := range strings.Lines(content) {
		line = strings.TrimSpace(line)
		if text, isComment := strings.CutPrefix(line, "//"); isComment {
			comment += strings.TrimPrefix(text, " ") + "\n"
			continue
		}
		if match := typeDeclaration.FindStringSubmatch(line); match != nil {
			typeName = match[1]
			t[typeName] = comment
		} else if match := memberDeclaration.FindStringSubmatch(line); match != nil {
			t[typeName+"."+match[1]+match[2]] = comment
		}
		comment = ""
	}
}

func (t commentTable) getComment(descriptor protoreflect.Descriptor) string {
	key := string(descriptor.Name())
	if _, isTopLevel := descriptor.Parent().(protoreflect.FileDescriptor); !isTopLevel {
		key = string(descriptor.Parent().Name()) + "." + key
	}
	return strings.TrimSpace(t[key])
}
