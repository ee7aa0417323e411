package scenario

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
)

// maxFileSize limits the size of a scenario file in bytes.
const maxFileSize = 16 << 20

// keySet lists the keys that a JSON object must have and may have.
type keySet struct{ required, optional []string }

func (k keySet) listAll() []string { return slices.Concat(k.required, k.optional) }

// eventKeys lists the keys of each event type, besides at_s and type.
var eventKeys = map[EventType]keySet{
	EventPublish:   {[]string{"count", "per_minute", "sizes", "from"}, []string{"arrival", "subject_count", "subject_zipf", "one_shot_percent", "targets"}},
	EventRotate:    {[]string{"replace", "from"}, []string{"erase"}},
	EventPartition: {[]string{"sides"}, nil},
	EventHeal:      {},
	EventStop:      {[]string{"groups"}, []string{"percent", "mode"}},
	EventStart:     {[]string{"groups"}, []string{"disk"}},
	EventChurn:     {[]string{"groups", "until_s", "mean_up_s", "mean_down_s"}, []string{"percent", "new_address"}},
	EventSetLink:   {[]string{"groups", "link"}, []string{"percent"}},
	EventSetLoss:   {[]string{"percent"}, []string{"mean_burst_packets"}},
}

// defaultValues holds the value that each JSON object starts from.
var defaultValues = map[reflect.Type]any{
	reflect.TypeFor[Scenario](): *New("", 0),
	reflect.TypeFor[Loss]():     NewLoss(0),
	reflect.TypeFor[Link]():     NewLink(0, 0, 0),
	reflect.TypeFor[Group]():    NewGroup("", 0, Link{}),
	reflect.TypeFor[History]():  History{Stream: NewStream(0)},
	reflect.TypeFor[Event]():    NewEvent(0, ""),
}

// Load reads and validates a scenario file.
func Load(path string) (*Scenario, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	defer func() { _ = file.Close() }()
	text, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	parsed, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	return parsed, nil
}

// Parse decodes and validates a scenario. An error names the path of the key, such as groups[2].link.mtu.
func Parse(text []byte) (*Scenario, error) {
	if len(text) > maxFileSize {
		return nil, fmt.Errorf("file is larger than the limit of %d bytes", maxFileSize)
	}
	text = bytes.TrimPrefix(text, []byte("\ufeff"))
	var document json.RawMessage
	if err := json.Unmarshal(text, &document); err != nil {
		if syntaxError, ok := errors.AsType[*json.SyntaxError](err); ok {
			return nil, fmt.Errorf("line %d: %w", 1+bytes.Count(text[:syntaxError.Offset], []byte("\n")), err)
		}
		return nil, err
	}
	var parsed Scenario
	if err := decodeValue(document, reflect.ValueOf(&parsed).Elem(), ""); err != nil {
		return nil, err
	}
	if err := parsed.Validate(); err != nil {
		return nil, err
	}
	return &parsed, nil
}

// MarshalJSON encodes only the keys of the event's type, so that Parse accepts the result.
func (e Event) MarshalJSON() ([]byte, error) {
	fields, keys := listFields(reflect.ValueOf(e))
	object := map[string]any{}
	for _, key := range slices.Concat(keys.required, eventKeys[e.Type].listAll()) {
		object[key] = fields[key].Interface()
	}
	if len(e.Targets) == 0 {
		delete(object, "targets")
	}
	return json.Marshal(object)
}

// decodeValue is json.Unmarshal with defaults, required keys, exact key names and paths in errors.
func decodeValue(encoded json.RawMessage, target reflect.Value, path string) error {
	switch target.Kind() {
	case reflect.Pointer:
		target.Set(reflect.New(target.Type().Elem()))
		return decodeValue(encoded, target.Elem(), path)
	case reflect.Struct:
		return decodeObject(encoded, target, path)
	case reflect.Slice:
		var elements []json.RawMessage
		if encoded[0] != '[' || json.Unmarshal(encoded, &elements) != nil {
			return newTypeError(path, encoded, "a list")
		}
		target.Grow(len(elements))
		target.SetLen(len(elements))
		for index, element := range elements {
			if err := decodeValue(element, target.Index(index), fmt.Sprintf("%s[%d]", path, index)); err != nil {
				return err
			}
		}
		return nil
	default:
		if string(encoded) == "null" || json.Unmarshal(encoded, target.Addr().Interface()) != nil {
			return newTypeError(path, encoded, scalarNames[target.Kind()])
		}
		return nil
	}
}

var scalarNames = map[reflect.Kind]string{
	reflect.Bool: "true or false", reflect.Int: "an integer", reflect.Int64: "an integer",
	reflect.Float64: "a number", reflect.String: "a string",
}

func decodeObject(encoded json.RawMessage, target reflect.Value, path string) error {
	members, err := splitObject(encoded, path)
	if err != nil {
		return err
	}
	if value, ok := defaultValues[target.Type()]; ok {
		target.Set(reflect.ValueOf(value))
	}
	fields, keys := listFields(target)
	if event, ok := target.Addr().Interface().(*Event); ok {
		if json.Unmarshal(members["type"], &event.Type) != nil {
			return fmt.Errorf("%s.type: a string is required", path)
		}
		typeKeys, ok := eventKeys[event.Type]
		if !ok {
			return checkChoice(path+".type", event.Type, slices.Sorted(maps.Keys(eventKeys))...)
		}
		keys = keySet{slices.Concat(keys.required, typeKeys.required), typeKeys.optional}
	}
	for _, key := range slices.Sorted(maps.Keys(members)) {
		if !slices.Contains(keys.listAll(), key) {
			return fmt.Errorf("%s: unknown key; expected one of %s", joinPath(path, key), strings.Join(keys.listAll(), ", "))
		}
		if err := decodeValue(members[key], fields[key], joinPath(path, key)); err != nil {
			return err
		}
	}
	for _, key := range keys.required {
		if members[key] == nil {
			return fmt.Errorf("%s: required key is missing", joinPath(path, key))
		}
	}
	return nil
}

// splitObject returns the members of a syntactically valid JSON object, and rejects repeated keys.
func splitObject(encoded json.RawMessage, path string) (map[string]json.RawMessage, error) {
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	if token, err := decoder.Token(); err != nil || token != json.Delim('{') {
		return nil, newTypeError(path, encoded, "an object")
	}
	members := map[string]json.RawMessage{}
	for decoder.More() {
		token, err := decoder.Token()
		if err != nil {
			return nil, err
		}
		key, _ := token.(string)
		if members[key] != nil {
			return nil, fmt.Errorf("%s: key appears twice", joinPath(path, key))
		}
		var value json.RawMessage
		if err := decoder.Decode(&value); err != nil {
			return nil, err
		}
		members[key] = value
	}
	return members, nil
}

// listFields returns the fields of a struct by JSON key, including those of embedded structs.
func listFields(object reflect.Value) (map[string]reflect.Value, keySet) {
	fields := map[string]reflect.Value{}
	var keys keySet
	for _, field := range reflect.VisibleFields(object.Type()) {
		if field.Anonymous {
			continue
		}
		key, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		fields[key] = object.FieldByIndex(field.Index)
		if field.Tag.Get("scenario") == "required" {
			keys.required = append(keys.required, key)
		} else {
			keys.optional = append(keys.optional, key)
		}
	}
	return fields, keys
}

// joinPath appends key to path, with control characters escaped.
func joinPath(path, key string) string {
	return strings.TrimPrefix(path+"."+strings.Trim(fmt.Sprintf("%.60q", key), `"`), ".")
}

func newTypeError(path string, encoded json.RawMessage, expected string) error {
	if path == "" {
		path = "top level"
	}
	return fmt.Errorf("%s: value is %#.40q, expected %s", path, string(encoded), expected)
}
