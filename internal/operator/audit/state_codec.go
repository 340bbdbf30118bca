package audit

import (
	"encoding/binary"
	"fmt"
	"io"
	"reflect"
	"sync"
)

// A checkpoint stores the auditor's own structures by reflection, so that no field can be forgotten. A field that is
// no state has the tag `checkpoint:"-"`. The encoding has no names; describeType tells two releases' encodings apart.

var getStateFields = func() func(reflect.Type) []int {
	var cache sync.Map
	return func(structType reflect.Type) []int {
		if cached, isCached := cache.Load(structType); isCached {
			return cached.([]int)
		}
		var indexes []int
		for index := range structType.NumField() {
			field := structType.Field(index)
			if field.Tag.Get("checkpoint") != "-" && field.Type != reflect.TypeFor[sync.Mutex]() {
				indexes = append(indexes, index)
			}
		}
		cache.Store(structType, indexes)
		return indexes
	}
}()

// describeType returns the names and kinds of everything that appendState stores of stateType.
func describeType(stateType reflect.Type) string {
	switch kind := stateType.Kind(); kind {
	case reflect.Struct:
		text := "{"
		for _, index := range getStateFields(stateType) {
			text += stateType.Field(index).Name + " " + describeType(stateType.Field(index).Type) + ";"
		}
		return text + "}"
	case reflect.Array:
		return fmt.Sprintf("[%d]%s", stateType.Len(), describeType(stateType.Elem()))
	case reflect.Slice, reflect.Pointer:
		return kind.String() + " " + describeType(stateType.Elem())
	case reflect.Map:
		return fmt.Sprintf("map[%s]%s", describeType(stateType.Key()), describeType(stateType.Elem()))
	case reflect.Func, reflect.Chan, reflect.Interface, reflect.UnsafePointer, reflect.Float32, reflect.Float64:
		panic(fmt.Sprintf("a checkpoint cannot store type=%s", stateType))
	default:
		return kind.String()
	}
}

func appendState(encoded []byte, value reflect.Value) []byte {
	switch value.Kind() {
	case reflect.Struct:
		for _, index := range getStateFields(value.Type()) {
			encoded = appendState(encoded, value.Field(index))
		}
	case reflect.Slice, reflect.Array:
		encoded = binary.AppendVarint(encoded, int64(value.Len()))
		for index := range value.Len() {
			encoded = appendState(encoded, value.Index(index))
		}
	case reflect.Map:
		encoded = binary.AppendVarint(encoded, int64(value.Len()))
		for entries := value.MapRange(); entries.Next(); {
			encoded = appendState(appendState(encoded, entries.Key()), entries.Value())
		}
	case reflect.Pointer:
		if encoded = appendState(encoded, reflect.ValueOf(!value.IsNil())); !value.IsNil() {
			encoded = appendState(encoded, value.Elem())
		}
	case reflect.String:
		encoded = append(binary.AppendVarint(encoded, int64(value.Len())), value.String()...)
	case reflect.Bool:
		if encoded = append(encoded, 0); value.Bool() {
			encoded[len(encoded)-1] = 2
		}
	case reflect.Int, reflect.Int8, reflect.Int16, reflect.Int32, reflect.Int64:
		encoded = binary.AppendVarint(encoded, value.Int())
	default:
		encoded = binary.AppendVarint(encoded, int64(value.Uint()))
	}
	return encoded
}

// stateDecoder reads what appendState has written, and what the store has verified by its checksums.
type stateDecoder struct {
	rest []byte
	err  error
}

func (d *stateDecoder) readNumber() int64 {
	number, size := binary.Varint(d.rest)
	if size <= 0 {
		d.err = io.ErrUnexpectedEOF
		return 0
	}
	d.rest = d.rest[size:]
	return number
}

// readState overwrites the stored fields of *target, and keeps its others.
func (d *stateDecoder) readState(target any) { d.readValue(reflect.ValueOf(target).Elem()) }

func (d *stateDecoder) readValue(target reflect.Value) {
	if target.Kind() == reflect.Struct {
		for _, index := range getStateFields(target.Type()) {
			// Reflection sets an unexported field only through its address.
			field := target.Field(index)
			d.readValue(reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem())
		}
		return
	}
	switch number := d.readNumber(); target.Kind() {
	case reflect.Slice, reflect.Array:
		if target.Kind() == reflect.Slice {
			target.Set(reflect.MakeSlice(target.Type(), int(number), int(number)))
		}
		for index := range int(number) {
			d.readValue(target.Index(index))
		}
	case reflect.Map:
		target.Set(reflect.MakeMapWithSize(target.Type(), int(number)))
		for range number {
			key, element := reflect.New(target.Type().Key()).Elem(), reflect.New(target.Type().Elem()).Elem()
			d.readValue(key)
			d.readValue(element)
			target.SetMapIndex(key, element)
		}
	case reflect.Pointer:
		if target.SetZero(); number != 0 {
			target.Set(reflect.New(target.Type().Elem()))
			d.readValue(target.Elem())
		}
	case reflect.String:
		target.SetString(string(d.rest[:number]))
		d.rest = d.rest[number:]
	case reflect.Bool:
		target.SetBool(number != 0)
	case reflect.Int, reflect.Int8, reflect.Int16, reflect.Int32, reflect.Int64:
		target.SetInt(number)
	default:
		target.SetUint(uint64(number))
	}
}
