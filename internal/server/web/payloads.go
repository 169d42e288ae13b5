package web

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"mime"
	"net/http"
	"strings"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/harborline/tideline/api"
)

// Protobuf's JSON has payloads in base64, and many words are valid base64: "paid" is three
// other bytes. This file lets a caller send a payload as it is, and read it back as text.

const appendPath = "/v1/append"

// isRawAppend reports whether r's body is one event, and its query has the other fields.
func (r *request) isRawAppend() bool {
	return r.Method == http.MethodPost && r.URL.Path == appendPath && r.query.Has("stream")
}

func (r *request) decodeRawAppend(request *api.AppendRequest) error {
	if err := r.fromQuery(request); err != nil {
		return err
	}
	event := r.body
	mediaType, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	switch {
	case len(request.Events) > 0:
		return errors.New("the event goes in the body, not in the query")
	case len(event) == 0:
		return errors.New(`the body is the event, and it is empty: if that is meant, post {"stream": ..., "text": ""} without a query`)
	case mediaType == "multipart/form-data":
		return errors.New("the body is the event, so a form would be stored with its boundaries: send the payload alone, as curl --data-binary does")
	case mediaType != "application/octet-stream" && isAppendRequest(event):
		return errors.New(`the body could be the event, or a request with "events": put the stream in it and leave out the query, ` +
			"or send Content-Type: application/octet-stream to store it as it is")
	}
	request.Events = [][]byte{event}
	return nil
}

func isAppendRequest(body []byte) bool {
	if bytes.Count(body, []byte(",")) > api.MaxRequestFields {
		return false // An event is not charged for its elements, so it must not be decoded into many.
	}
	request := new(api.AppendRequest)
	return protojson.Unmarshal(body, request) == nil && len(request.Events) > 0
}

// textToEvents rewrites the field "text" of a JSON request as "events". It changes nothing
// else, so the decoder still finds whatever is wrong with the rest.
func textToEvents(body []byte) ([]byte, error) {
	if start, end, value := findField(body, "text"); value != nil {
		if _, _, events := findField(body, "events"); events != nil {
			return nil, errors.New(`give "text" or "events", not both`)
		}
		events, err := eventsOf(value)
		if err != nil {
			return nil, err
		}
		body = fmt.Appendf(nil, `%s"events":%s%s`, body[:start], events, body[end:])
	}
	return body, nil
}

// findField returns a JSON object's first value for a key, or nil, and where the two are together.
func findField(object []byte, key string) (start, end int, value json.RawMessage) {
	if !bytes.Contains(object, []byte(`"`+key+`"`)) {
		return 0, 0, nil // That spares parsing most requests twice.
	}
	decoder := json.NewDecoder(bytes.NewReader(object))
	if open, err := decoder.Token(); err != nil || open != json.Delim('{') {
		return 0, 0, nil
	}
	for decoder.More() {
		start = int(decoder.InputOffset())
		name, err := decoder.Token()
		if err != nil || decoder.Decode(&value) != nil {
			break
		}
		if name == key {
			return start + bytes.IndexByte(object[start:], '"'), int(decoder.InputOffset()), value
		}
	}
	return 0, 0, nil
}

// eventsOf turns a JSON string, or a list of them, into a list in base64. It goes one element at
// a time, since any other JSON would take up to a hundred times its size once it was decoded.
func eventsOf(text json.RawMessage) ([]byte, error) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	if text[0] == '[' {
		_, _ = decoder.Token() // It is that bracket.
	}
	events := [][]byte{}
	for decoder.More() {
		var element json.RawMessage
		if err := decoder.Decode(&element); err != nil || element[0] != '"' {
			return nil, errors.New(`"text" takes a string or a list of strings: to append JSON, post it to /v1/append?stream=NAME`)
		}
		if len(events) == api.MaxBatchEvents {
			return nil, fmt.Errorf(`"text" has too many events: send 1 to %d at a time`, api.MaxBatchEvents)
		}
		// Unlike encoding/json, this refuses what isn't Unicode, and doesn't replace it.
		event := new(wrapperspb.StringValue)
		if err := protojson.Unmarshal(element, event); err != nil {
			return nil, fmt.Errorf(`"text": %w`, err)
		}
		events = append(events, []byte(event.Value))
	}
	return json.Marshal(events)
}

// explainBase64 adds the way out to protobuf's complaint about a payload.
func explainBase64(message string) string {
	if strings.Contains(message, "bytes field events") {
		return message + `: "events" takes base64, so give text as "text"`
	}
	return message
}

// addTexts gives the events of an answer their text.
func addTexts(answer any) {
	switch a := answer.(type) {
	case *api.Event:
		addText(a)
	case interface{ GetEvents() []*api.Event }:
		for _, e := range a.GetEvents() {
			addText(e)
		}
	case *api.Value:
		addValueTexts(a)
	case *api.Values:
		addValueTexts(a.Values...)
	}
}

// addText gives an event its time and its payload as text.
func addText(e *api.Event) {
	if e.TimeMs != 0 {
		e.Time = time.UnixMilli(e.TimeMs).UTC().Format(api.TimeLayout)
	}
	if e.Type == api.Event_APPENDED {
		e.Text = textOf(e.Data)
	} else if e.Type != api.Event_VALUE_DELETED {
		addValueTexts(e.Values...)
	}
}

func addValueTexts(values ...*api.Value) {
	for _, v := range values {
		v.Text = textOf(v.Value)
	}
}

// textOf returns nil for bytes with control characters, which are seldom text: JSON would take six bytes for each.
func textOf(data []byte) *string {
	control := func(r rune) bool { return r < ' ' && r != '\t' && r != '\n' && r != '\r' }
	if !utf8.Valid(data) || bytes.ContainsFunc(data, control) {
		return nil
	}
	return new(string(data))
}
