package console

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/google/jsonschema-go/jsonschema"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/version"
	"marrowbasin.example/quorumcast/record"
)

type object = map[string]any

// describeAPI derives the OpenAPI description from the routes and their Go types, so that it cannot differ from them.
func (s *Server) describeAPI(*http.Request, struct{}) (object, error) {
	paths, schemas := map[string]object{}, object{}
	text := &jsonschema.Schema{Type: "string"}
	options := &jsonschema.ForOptions{TypeSchemas: map[reflect.Type]*jsonschema.Schema{
		reflect.TypeFor[client.Timestamp](): {Type: "string", Format: "date-time"},
		reflect.TypeFor[[]byte]():           {Types: []string{"null", "string"}, ContentEncoding: "base64"},
		reflect.TypeFor[record.Hash]():      text, reflect.TypeFor[record.OrderID](): text, reflect.TypeFor[record.DeviceKey](): text,
	}}
	var failure error
	describeContent := func(mediaType string, value any) object {
		if value == nil {
			return object{mediaType: object{"schema": text}}
		}
		schema, err := jsonschema.ForType(reflect.TypeOf(value), options)
		if failure = cmp.Or(failure, err); reflect.TypeOf(value).Name() == "" {
			return object{mediaType: object{"schema": schema}}
		}
		name := reflect.TypeOf(value).String()
		schemas[name] = schema
		return object{mediaType: object{"schema": object{"$ref": "#/components/schemas/" + name}}}
	}
	for _, route := range s.routes {
		method, path, _ := strings.Cut(route.Pattern, " ")
		operation := object{
			"summary": route.Summary, "description": fmt.Sprintf("Role: %s.", route.Role), "parameters": describeParameters(path, route.Query),
			"responses": object{
				"200":     object{"description": "Success", "content": describeContent(cmp.Or(route.MediaType, "application/json"), route.Response)},
				"default": object{"description": "Failure", "content": describeContent("application/json", client.Error{})},
			},
		}
		if route.Role == roleAnonymous {
			operation["security"] = []object{}
		}
		if route.Request != nil {
			operation["requestBody"] = object{"required": true, "content": describeContent("application/json", route.Request)}
		}
		if paths[path] == nil {
			paths[path] = object{}
		}
		paths[path][strings.ToLower(method)] = operation
	}
	return object{
		"openapi": "3.1.0", "info": object{"title": "Quorumcast console", "version": version.Get()}, "paths": paths,
		"security":   []object{{"token": []string{}}},
		"components": object{"schemas": schemas, "securitySchemes": object{"token": object{"type": "http", "scheme": "bearer"}}},
	}, failure
}

func describeParameters(path string, query map[string]string) []object {
	parameters, schema := []object{}, object{"type": "string"}
	for _, match := range regexp.MustCompile(`\{(\w+)\}`).FindAllStringSubmatch(path, -1) {
		parameters = append(parameters, object{"name": match[1], "in": "path", "required": true, "schema": schema})
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		parameters = append(parameters, object{"name": name, "in": "query", "description": query[name], "schema": schema})
	}
	return parameters
}
