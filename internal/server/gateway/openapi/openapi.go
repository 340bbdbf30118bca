// Package openapi describes the HTTP/JSON form of a Connect service as an
// OpenAPI 3.1 document, from the service's protobuf descriptors.
package openapi

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/cervane/cervane/internal/api/contract"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// object is a JSON object.
type object = map[string]any

const failureSchemaName = "CallFailure"

// scalarSchemas follows the protobuf JSON mapping, which writes 64-bit integers as strings.
var scalarSchemas = map[protoreflect.Kind][2]string{
	protoreflect.BoolKind:   {"boolean", ""},
	protoreflect.StringKind: {"string", ""},
	protoreflect.BytesKind:  {"string", "byte"},
	protoreflect.Int32Kind:  {"integer", "int32"},
	protoreflect.Uint32Kind: {"integer", "uint32"},
	protoreflect.Int64Kind:  {"string", "int64"},
	protoreflect.Uint64Kind: {"string", "uint64"},
	protoreflect.DoubleKind: {"number", "double"},
}

type generator struct {
	comments commentTable
	schemas  object
	// err is the first field that has no schema.
	err error
}

// Generate returns the document of service. sources holds its .proto files,
// whose comments become descriptions.
func Generate(service protoreflect.ServiceDescriptor, sources fs.FS, version string) ([]byte, error) {
	comments, err := readComments(sources)
	if err != nil {
		return nil, err
	}
	g := &generator{comments: comments, schemas: object{failureSchemaName: newFailureSchema()}}
	paths := object{}
	for index := range service.Methods().Len() {
		method := service.Methods().Get(index)
		paths[fmt.Sprintf("/%s/%s", service.FullName(), method.Name())] = object{"post": g.describeMethod(method)}
	}
	if g.err != nil {
		return nil, g.err
	}
	errorCode := g.referToEnum(pb.ErrorCode(0).Descriptor())
	return json.MarshalIndent(object{
		"openapi":  "3.1.0",
		"info":     object{"title": "Cervane", "version": version, "description": comments.getComment(service)},
		"security": []object{{"bearer": []string{}}},
		"paths":    paths,
		"components": object{
			"schemas":         g.schemas,
			"securitySchemes": object{"bearer": object{"type": "http", "scheme": "bearer"}},
			"responses": object{"Failure": object{
				"description": "The call failed.",
				"content":     newContent("application/json", newReference(failureSchemaName)),
				"headers": object{
					contract.ErrorCodeHeader: object{"schema": errorCode},
					contract.RetryableHeader: object{"schema": object{"type": "boolean"}},
				},
			}},
		},
	}, "", "  ")
}

func newReference(name string) object { return object{"$ref": "#/components/schemas/" + name} }

func newContent(mediaType string, schema object) object {
	return object{mediaType: object{"schema": schema}}
}

// newFailureSchema describes the body of an error in the Connect protocol.
func newFailureSchema() object {
	return object{"type": "object", "properties": object{
		"code":    object{"type": "string", "description": "The RPC status, such as invalid_argument."},
		"message": object{"type": "string"},
		"details": object{
			"type": "array", "items": object{"type": "object"}, "description": "Holds a cervane.v1.Error.",
		},
	}}
}

func (g *generator) describeMethod(method protoreflect.MethodDescriptor) object {
	mediaType, description := "application/json", g.comments.getComment(method)
	if method.IsStreamingServer() {
		mediaType = "application/connect+json"
		description += "\n\nA stream: each message, in either direction, " +
			"follows a flag byte and a 4-byte big-endian length."
	}
	return object{
		"operationId": method.Name(),
		"description": description,
		"requestBody": object{"required": true, "content": newContent(mediaType, g.referToMessage(method.Input()))},
		"responses": object{
			"200": object{"description": "The call succeeded.", "content": newContent(mediaType,
				g.referToMessage(method.Output()))},
			"default": object{"$ref": "#/components/responses/Failure"},
		},
	}
}

func (g *generator) addDescription(schema object, descriptor protoreflect.Descriptor) object {
	if comment := g.comments.getComment(descriptor); comment != "" {
		schema["description"] = comment
	}
	return schema
}

func (g *generator) referToMessage(message protoreflect.MessageDescriptor) object {
	name := string(message.Name())
	if g.schemas[name] == nil {
		properties := object{}
		g.schemas[name] = g.addDescription(object{"type": "object", "properties": properties}, message)
		for index := range message.Fields().Len() {
			field := message.Fields().Get(index)
			properties[field.JSONName()] = g.addDescription(g.describeField(field), field)
		}
	}
	return newReference(name)
}

func (g *generator) referToEnum(enum protoreflect.EnumDescriptor) object {
	var names []string
	description := g.comments.getComment(enum) + "\n"
	for index := range enum.Values().Len() {
		value := enum.Values().Get(index)
		names = append(names, string(value.Name()))
		if comment := g.comments.getComment(value); comment != "" {
			description += fmt.Sprintf("\n- %s: %s", value.Name(), comment)
		}
	}
	g.schemas[string(enum.Name())] = object{
		"type": "string", "enum": names, "description": strings.TrimSpace(description),
	}
	return newReference(string(enum.Name()))
}

func (g *generator) describeField(field protoreflect.FieldDescriptor) object {
	switch {
	case field.IsMap():
		return object{"type": "object", "additionalProperties": g.describeValue(field.MapValue())}
	case field.IsList():
		return object{"type": "array", "items": g.describeValue(field)}
	}
	return g.describeValue(field)
}

func (g *generator) describeValue(field protoreflect.FieldDescriptor) object {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return g.referToMessage(field.Message())
	case protoreflect.EnumKind:
		return g.referToEnum(field.Enum())
	}
	scalar, isKnown := scalarSchemas[field.Kind()]
	if !isKnown && g.err == nil {
		g.err = fmt.Errorf("field %s has kind=%s, which has no schema", field.FullName(), field.Kind())
	}
	schema := object{"type": scalar[0]}
	if scalar[1] != "" {
		schema["format"] = scalar[1]
	}
	return schema
}
