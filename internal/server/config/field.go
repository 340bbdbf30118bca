package config

import (
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// field is one struct field with a key tag: a bool, int, string or time.Duration.
type field struct {
	key   string
	tag   reflect.StructTag
	value reflect.Value
}

func (f field) isFixed() bool { return f.tag.Get("fixed") != "" }

func (f field) isStored() bool { return f.tag.Get("local") == "" }

// isAbsent reports whether the field has the value that the absence of its key stands for.
func (f field) isAbsent() bool {
	text, hasTag := f.tag.Lookup("absent")
	return hasTag && f.hasValue(text)
}

// hasValue compares parsed values, because a duration has several spellings.
func (f field) hasValue(text string) bool {
	other := field{key: f.key, value: reflect.New(f.value.Type()).Elem()}
	return other.parseValue(text) == nil && other.value.Equal(f.value)
}

// isOmitted reports whether files leave the key out, because a node of an earlier release refuses a key that it lacks.
func (f field) isOmitted() bool {
	return f.isAbsent() || f.tag.Get("sparse") != "" && f.hasValue(f.tag.Get("default"))
}

func listFields(structPointer any) []field {
	var fields []field
	structValue := reflect.ValueOf(structPointer).Elem()
	for index := range structValue.NumField() {
		tag := structValue.Type().Field(index).Tag
		if key := tag.Get("key"); key != "" {
			fields = append(fields, field{key: key, tag: tag, value: structValue.Field(index)})
		}
	}
	return fields
}

func setField(structPointer any, key, text string) error {
	var knownKeys []string
	for _, field := range listFields(structPointer) {
		if field.key == key {
			if err := field.parseValue(text); err != nil {
				return err
			}
			return field.validateValue()
		}
		knownKeys = append(knownKeys, field.key)
	}
	slices.Sort(knownKeys)
	return fmt.Errorf("unknown key %q; expected one of %s", key, strings.Join(knownKeys, ", "))
}

func (f field) parseValue(text string) error {
	var (
		parsed   any
		expected string
		err      error
	)
	switch f.value.Interface().(type) {
	case time.Duration:
		parsed, err = time.ParseDuration(text)
		expected = "a duration with a unit, such as 250ms or 30s"
	case int:
		parsed, err = strconv.Atoi(text)
		expected = "an integer"
	case bool:
		parsed, err = strconv.ParseBool(strings.ToLower(text))
		expected = "true or false"
	default:
		parsed = text
	}
	if err != nil {
		return fmt.Errorf("%s=%q: expected %s", f.key, text, expected)
	}
	f.value.Set(reflect.ValueOf(parsed))
	return nil
}

func (f field) validateValue() error {
	text := f.formatValue()
	if bound := f.tag.Get("min"); bound != "" && f.value.Int() < f.parseBound(bound) {
		return fmt.Errorf("%s=%s: expected at least %s", f.key, text, bound)
	}
	if bound := f.tag.Get("max"); bound != "" && f.value.Int() > f.parseBound(bound) {
		return fmt.Errorf("%s=%s: expected at most %s", f.key, text, bound)
	}
	if choices := f.tag.Get("oneof"); choices != "" && !slices.Contains(strings.Split(choices, ","), text) {
		return fmt.Errorf("%s=%q: expected one of %s", f.key, text, choices)
	}
	if pattern := f.tag.Get("pattern"); pattern != "" && !regexp.MustCompile("^"+pattern+"$").MatchString(text) {
		return fmt.Errorf("%s=%q: expected a match of %s", f.key, text, pattern)
	}
	return nil
}

func (f field) parseBound(text string) int64 {
	bound := field{key: f.key, value: reflect.New(f.value.Type()).Elem()}
	if err := bound.parseValue(text); err != nil {
		panic(fmt.Sprintf("invalid bound: %v", err))
	}
	return bound.value.Int()
}

func (f field) formatValue() string {
	return fmt.Sprint(f.value.Interface())
}

// getFileValue returns the value that represents the field in a TOML file.
func (f field) getFileValue() any {
	if duration, isDuration := f.value.Interface().(time.Duration); isDuration {
		return duration.String()
	}
	return f.value.Interface()
}
