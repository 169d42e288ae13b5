// Openapi writes the OpenAPI description of the HTTP routes. `make generate` runs it.
//
// The routes come from the table that nodes serve. The messages and their comments come from its
// input, which is api/tideline.proto as a FileDescriptorSet with source information.
package main

import (
	"encoding/json"
	"io"
	"log"
	"os"
	"path"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"

	"github.com/harborline/tideline/internal/server/calls"
)

type object = map[string]any

func main() {
	input, err := io.ReadAll(os.Stdin)
	check(err)
	var set descriptorpb.FileDescriptorSet
	check(proto.Unmarshal(input, &set))
	file, err := protodesc.NewFile(set.File[0], nil)
	check(err)
	output := json.NewEncoder(os.Stdout)
	output.SetIndent("", "  ")
	output.SetEscapeHTML(false)
	check(output.Encode(document(file)))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// schemas has the messages that are referred to, by name.
type schemas object

func document(file protoreflect.FileDescriptor) object {
	all, paths := schemas{}, map[string]object{}
	for _, call := range calls.All {
		verb, route, served := strings.Cut(call.Route, " ")
		if !served {
			continue
		}
		if paths[route] == nil {
			paths[route] = object{}
		}
		method := file.Services().Get(0).Methods().ByName(protoreflect.Name(path.Base(call.Method)))
		paths[route][strings.ToLower(verb)] = all.operation(verb, method)
	}
	all["AppendRequest"].(object)["properties"].(object)["text"] = object{
		"type": "array", "items": object{"type": "string"}, "description": "In place of events: payloads that are stored as UTF-8.",
	}
	all["Error"] = object{"type": "object", "required": []string{"code", "message"}, "properties": object{
		"code":     object{"type": "string", "description": "The name of a gRPC code, which says more than the HTTP status."},
		"message":  object{"type": "string"},
		"resume":   object{"type": "string", "description": "After a gap, the next cursor that can be read."},
		"conflict": all.refer(file.Messages().ByName("Conflict")),
	}}
	return object{
		"openapi": "3.1.0",
		"info": object{
			"title": "Tideline", "version": "v1",
			"description": "An event log, and a service registry with leases. docs/api.md says which calls are safe to repeat.",
		},
		"servers":    []object{{"url": "http://127.0.0.1:7400"}},
		"security":   []object{{}, {"token": []string{}}},
		"paths":      paths,
		"components": object{"schemas": all, "securitySchemes": object{"token": object{"type": "http", "scheme": "bearer"}}},
	}
}

func (all schemas) operation(verb string, method protoreflect.MethodDescriptor) object {
	asJSON := func(schema object) object { return object{"application/json": object{"schema": schema}} }
	success := object{"description": "Success.", "content": asJSON(all.refer(method.Output()))}
	if method.IsStreamingServer() {
		success = object{
			"description": "Server-sent events. The data of each is a " + nameOf(method.Output()) + ", or an Error if it is named failure.",
			"content":     object{"text/event-stream": object{"schema": object{"type": "string"}}},
		}
	}
	failure := object{"description": "After a status of 500 or more, a write may have taken effect.", "content": asJSON(reference("Error"))}
	operation := described(method, object{"operationId": method.Name(), "responses": object{"200": success, "default": failure}})
	if verb == "GET" {
		operation["parameters"] = all.parameters("", method.Input())
	} else {
		operation["requestBody"] = object{"required": true, "content": asJSON(all.refer(method.Input()))}
	}
	return operation
}

// parameters describes a query, where a nested field is like subset.key, and an item of a map like meta[KEY].
func (all schemas) parameters(prefix string, message protoreflect.MessageDescriptor) []object {
	list := []object{}
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		name := prefix + string(field.Name())
		if field.Message() != nil && !field.IsMap() {
			list = append(list, all.parameters(name+".", field.Message())...)
			continue
		}
		parameter := described(field, object{"name": name, "in": "query", "schema": all.field(field)})
		if field.IsMap() {
			parameter["style"], parameter["explode"] = "deepObject", true
		}
		list = append(list, parameter)
	}
	return list
}

func nameOf(message protoreflect.MessageDescriptor) string {
	return strings.TrimPrefix(string(message.FullName()), string(message.ParentFile().Package())+".")
}

func reference(name string) object { return object{"$ref": "#/components/schemas/" + name} }

// refer returns a reference to a message's schema, which it adds if need be.
func (all schemas) refer(message protoreflect.MessageDescriptor) object {
	if all[nameOf(message)] == nil {
		properties := object{}
		all[nameOf(message)] = described(message, object{"type": "object", "properties": properties})
		for i := range message.Fields().Len() {
			field := message.Fields().Get(i)
			properties[string(field.Name())] = described(field, all.field(field))
		}
	}
	return reference(nameOf(message))
}

func (all schemas) field(field protoreflect.FieldDescriptor) object {
	switch {
	case field.IsMap():
		return object{"type": "object", "additionalProperties": all.value(field.MapValue())}
	case field.IsList():
		return object{"type": "array", "items": all.value(field)}
	}
	return all.value(field)
}

// value follows protobuf's mapping to JSON.
func (all schemas) value(field protoreflect.FieldDescriptor) object {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return all.refer(field.Message())
	case protoreflect.EnumKind:
		var names []protoreflect.Name
		for i := range field.Enum().Values().Len() {
			names = append(names, field.Enum().Values().Get(i).Name())
		}
		return object{"type": "string", "enum": names}
	case protoreflect.BoolKind:
		return object{"type": "boolean"}
	case protoreflect.StringKind:
		return object{"type": "string"}
	case protoreflect.BytesKind:
		return object{"type": "string", "format": "byte"}
	case protoreflect.FloatKind, protoreflect.DoubleKind:
		return object{"type": "number"}
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return object{"type": "string", "format": "uint64"}
	case protoreflect.Int64Kind, protoreflect.Sint64Kind, protoreflect.Sfixed64Kind:
		return object{"type": "string", "format": "int64"}
	}
	return object{"type": "integer"}
}

// described adds the comment that a part of the .proto file has, if any.
func described(part protoreflect.Descriptor, schema object) object {
	if words := strings.Fields(part.ParentFile().SourceLocations().ByDescriptor(part).LeadingComments); len(words) > 0 {
		schema["description"] = strings.Join(words, " ")
	}
	return schema
}
