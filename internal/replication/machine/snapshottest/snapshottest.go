// Package snapshottest finds the fields of a state machine that its snapshot drops.
//
// It changes each field in turn, by reflection, so a new field is covered as soon as it is declared.
package snapshottest

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unsafe"
)

// maxInstanceCount bounds the records in which one field is tried.
const maxInstanceCount = 64

// Machine is the part of machine.StateMachine that stores state.
type Machine interface {
	Snapshot() func(io.Writer) error
	Restore(reader io.Reader) error
}

// RequireStoredFields requires that a change of each field that source reaches changes its snapshot, and that a
// machine from newMachine restores the change. It covers the structs of the settlement packages. unstoredFields
// names, as "type.field", the fields that Restore derives or that are scratch space; they are not entered.
func RequireStoredFields(t *testing.T, source Machine, newMachine func() Machine, unstoredFields ...string) {
	t.Helper()
	walk := &fieldWalk{
		unstoredFields: unstoredFields, instances: map[string][]reflect.Value{},
		isComposite: map[string]bool{}, visited: map[any]bool{},
	}
	walk.visitValue(reflect.ValueOf(source))
	original, err := encodeSnapshot(source)
	if err != nil {
		t.Fatal(err)
	}
	isStored := func(field reflect.Value) bool {
		defer changeValue(field)()
		changed, err := encodeSnapshot(source)
		if err != nil || bytes.Equal(changed, original) {
			return false
		}
		restored := newMachine()
		if restored.Restore(bytes.NewReader(changed)) != nil {
			return true // Restore has read the field, and found it inconsistent.
		}
		repeated, err := encodeSnapshot(restored)
		return err == nil && !bytes.Equal(repeated, original)
	}
	for _, name := range slices.Sorted(maps.Keys(walk.instances)) {
		if !walk.isComposite[name] && !slices.ContainsFunc(walk.instances[name], isStored) {
			t.Errorf("field=%s does not survive a snapshot: store it, or list it as derived or scratch space", name)
		}
	}
}

// encodeSnapshot reports a panic, which a changed index can cause, as an error.
func encodeSnapshot(source Machine) (encoded []byte, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("snapshot panicked: %v", cause)
		}
	}()
	var buffer bytes.Buffer
	err = source.Snapshot()(&buffer)
	return buffer.Bytes(), err
}

// fieldWalk collects the instances of each field.
type fieldWalk struct {
	unstoredFields []string
	instances      map[string][]reflect.Value
	// isComposite marks the fields whose own fields are checked in their stead.
	isComposite map[string]bool
	visited     map[any]bool
}

func isStateType(candidate reflect.Type) bool {
	return strings.Contains(candidate.PkgPath(), "/internal/settlement/")
}

func isMessageType(candidate reflect.Type) bool {
	return strings.Contains(candidate.PkgPath(), "/proto/")
}

// getField returns a settable field, exported or not, of an addressable struct.
func getField(parent reflect.Value, index int) reflect.Value {
	field := parent.Field(index)
	return reflect.NewAt(field.Type(), unsafe.Pointer(field.UnsafeAddr())).Elem()
}

// visitValue reports whether value holds a struct of the state, or is a container of another package.
func (w *fieldWalk) visitValue(value reflect.Value) (isComposite bool) {
	switch value.Kind() {
	case reflect.Pointer, reflect.Interface:
		if value.IsNil() {
			return false
		}
		if value.Kind() == reflect.Pointer {
			if isComposite, isVisited := w.visited[value.Interface()]; isVisited {
				return isComposite
			}
			w.visited[value.Interface()] = true
			defer func() { w.visited[value.Interface()] = isComposite }()
		}
		return w.visitValue(value.Elem())
	case reflect.Slice, reflect.Array:
		for index := range value.Len() {
			// A zero element is an unused slot.
			if element := value.Index(index); !element.IsZero() && w.visitValue(element) {
				isComposite = true
			}
		}
	case reflect.Map:
		for _, element := range value.Seq2() {
			isComposite = element.Kind() == reflect.Pointer && w.visitValue(element) || isComposite
		}
	case reflect.Struct:
		isComposite = !isMessageType(value.Type()) && value.CanAddr()
		if isComposite {
			w.visitFields(value)
			w.visitElements(value.Addr())
		}
	default:
	}
	return isComposite
}

// visitElements enters a compact.SharedArray, whose chunks are not slices.
func (w *fieldWalk) visitElements(container reflect.Value) {
	array, isArray := container.Interface().(interface{ GetLength() int32 })
	if !isArray {
		return
	}
	for index := range array.GetLength() {
		element := container.MethodByName("Get").Call([]reflect.Value{reflect.ValueOf(index)})[0]
		if !element.Elem().IsZero() {
			w.visitValue(element)
		}
	}
}

func (w *fieldWalk) visitFields(parent reflect.Value) {
	for index := range parent.NumField() {
		name, field := parent.Type().Name()+"."+parent.Type().Field(index).Name, getField(parent, index)
		if slices.Contains(w.unstoredFields, name) || strings.HasSuffix(name, "._") {
			continue
		}
		if w.visitValue(field) {
			w.isComposite[name] = true
		} else if isStateType(parent.Type()) && len(w.instances[name]) < maxInstanceCount {
			w.instances[name] = append(w.instances[name], field)
		}
	}
}

// changeValue gives target another value, without modifying what it refers to.
func changeValue(target reflect.Value) (undo func()) {
	original := reflect.New(target.Type()).Elem()
	original.Set(target)
	switch {
	case target.Kind() == reflect.Array:
		changeValue(target.Index(0))
	case target.Kind() == reflect.Bool:
		target.SetBool(!target.Bool())
	case target.CanInt():
		target.SetInt(target.Int() + 1)
	case target.CanUint():
		target.SetUint(target.Uint() + 1)
	case target.Kind() == reflect.String:
		target.SetString(target.String() + "x")
	default:
		replaceReference(target)
	}
	return func() { target.Set(original) }
}

// replaceReference empties a slice, a map or a pointer, or fills one that is empty.
func replaceReference(target reflect.Value) {
	targetType := target.Type()
	switch kind := target.Kind(); {
	case kind == reflect.Slice && target.Len() == 0:
		target.Set(reflect.Append(reflect.Zero(targetType), buildNonzero(targetType.Elem())))
	case kind == reflect.Map && target.Len() == 0:
		target.Set(reflect.MakeMap(targetType))
		target.SetMapIndex(buildNonzero(targetType.Key()), buildNonzero(targetType.Elem()))
	case kind == reflect.Pointer && target.IsNil():
		target.Set(reflect.New(targetType.Elem()))
		target.Elem().Set(buildNonzero(targetType.Elem()))
	default:
		target.SetZero()
	}
}

// buildNonzero sets only the scalar fields of a struct, so that it ends on a recursive type.
func buildNonzero(valueType reflect.Type) reflect.Value {
	value := reflect.New(valueType).Elem()
	if valueType.Kind() != reflect.Struct {
		changeValue(value)
		return value
	}
	for index := range value.NumField() {
		field := getField(value, index)
		isScalar := field.Kind() <= reflect.Uint64 || field.Kind() == reflect.String
		if isScalar && (!isMessageType(valueType) || valueType.Field(index).IsExported()) {
			changeValue(field)
		}
	}
	return value
}
