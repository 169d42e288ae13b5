package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/feed"
)

// output prints a command's results, each as it happens.
type output struct {
	json           bool
	stdout, stderr io.Writer
}

func newOutput(cmd *cobra.Command, asJSON bool) *output {
	return &output{json: asJSON, stdout: cmd.OutOrStdout(), stderr: cmd.ErrOrStderr()}
}

// result prints object as JSON, or else the formatted line.
func (o *output) result(object any, format string, args ...any) error {
	if o.json {
		return o.object(object)
	}
	_, err := fmt.Fprintf(o.stdout, format+"\n", args...)
	return err
}

func (o *output) object(v any) error {
	encoder := json.NewEncoder(o.stdout)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(v)
}

// note tells a person something that is not part of the result.
func (o *output) note(format string, args ...any) { fmt.Fprintf(o.stderr, format+"\n", args...) }

// pacedNotes returns a note for the progress of long work. It prints once a second at most.
func (o *output) pacedNotes() func(format string, args ...any) {
	last := time.Now()
	return func(format string, args ...any) {
		if time.Since(last) >= time.Second {
			last = time.Now()
			o.note(format, args...)
		}
	}
}

// together gathers what emit prints, so that many results take few system calls.
func (o *output) together(emit func(*output) error) error {
	buffer := bufio.NewWriterSize(o.stdout, 64<<10)
	err := emit(&output{json: o.json, stdout: buffer, stderr: o.stderr})
	return cmp.Or(err, buffer.Flush())
}

// table prints rows in aligned columns. The first row is the heading.
func (o *output) table(rows [][]any) error {
	return o.together(func(o *output) error { return o.align(rows) })
}

func (o *output) align(rows [][]any) error {
	w := tabwriter.NewWriter(o.stdout, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for i, cell := range row {
			cells[i] = cmp.Or(printable(fmt.Sprint(cell)), "-")
		}
		fmt.Fprintln(w, strings.Join(cells, "\t"))
	}
	return w.Flush()
}

// printable escapes the characters that a terminal would act on. Tenants choose endpoints
// and metadata, and could otherwise forge lines of an operator's output.
func printable(text string) string {
	var b strings.Builder
	for _, r := range text {
		if unicode.IsGraphic(r) {
			b.WriteRune(r)
		} else {
			b.WriteString(strings.Trim(strconv.QuoteRune(r), "'"))
		}
	}
	return b.String()
}

// position is where a record is, in JSON.
type position struct {
	Shard  uint32 `json:"shard"`
	Epoch  uint64 `json:"epoch"`
	Offset uint64 `json:"offset"`
}

// instanceJSON is a client.Instance in JSON.
type instanceJSON struct {
	Service     string            `json:"service"`
	Instance    string            `json:"instance"`
	Incarnation uint64            `json:"incarnation"`
	Revision    uint64            `json:"revision,omitempty"`
	Endpoint    string            `json:"endpoint"`
	Meta        map[string]string `json:"meta"`
	Draining    bool              `json:"draining"`
	Drained     bool              `json:"drained,omitempty"`
	TTLMillis   int64             `json:"ttl_ms"`
	Linger      *int64            `json:"linger_ms,omitempty"`
	Unheard     bool              `json:"unheard,omitempty"`
}

func toJSON(in client.Instance) instanceJSON {
	if in.Meta == nil {
		in.Meta = map[string]string{}
	}
	out := instanceJSON{
		Service: in.Service, Instance: in.Name, Incarnation: in.Incarnation, Revision: in.Revision, Endpoint: in.Endpoint, Meta: in.Meta,
		Draining: in.Draining, Drained: in.Drained, TTLMillis: in.TTL.Milliseconds(), Unheard: in.Unheard,
	}
	if in.Linger != nil {
		out.Linger = new(in.Linger.Milliseconds())
	}
	return out
}

func formatMeta(meta map[string]string) string {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(meta)) {
		pairs = append(pairs, key+"="+meta[key])
	}
	return strings.Join(pairs, ",")
}

func describe(in client.Instance) string {
	text := fmt.Sprintf("%s %s %s incarnation %d %s", in.Service, in.Name, in.Endpoint, in.Incarnation, formatMeta(in.Meta))
	if text = strings.TrimSpace(text); in.Draining {
		text += " (draining)"
	}
	if in.Unheard {
		text += " (unheard)"
	}
	return printable(text)
}

// A detail is how much a line of text says of an event, before its payload.
type detail int

const (
	// bare can be piped.
	bare detail = iota
	// placed has its position and stream. Programs read this from `consume -v` and `watch -v`, so it never gains a field.
	placed
	// full also has its time and headers.
	full
)

func placedIf(verbose bool) detail {
	if verbose {
		return placed
	}
	return bare
}

// formatHeaders quotes the values, and has its brackets even if there are none, so that neither a value nor a payload can pass for a header.
func formatHeaders(headers map[string]string) string {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(headers)) {
		pairs = append(pairs, printable(name)+"="+strconv.Quote(headers[name]))
	}
	return "[" + strings.Join(pairs, " ") + "]"
}

// record prints an event or a registry change.
func (o *output) record(e client.Event, cursor client.Cursor, shown detail) error {
	type header struct {
		Type string `json:"type"`
		position
		Cursor client.Cursor `json:"cursor"`
		Unsure bool          `json:"unsure,omitempty"`
	}
	head := header{e.Type.String(), position{e.Shard, e.Epoch, e.Offset}, cursor, e.Unsure}
	where := ""
	if shown >= placed {
		where = fmt.Sprintf("%d/%d/%d ", e.Shard, e.Epoch, e.Offset)
	}
	if e.Unsure {
		where += "(unsure) "
	}
	if e.Instance != nil {
		return o.result(struct {
			header
			instanceJSON
		}{head, toJSON(*e.Instance)}, "%s%s %s", where, e.Type, describe(*e.Instance))
	}

	line := struct {
		header
		Stream string `json:"stream"`
		// Time is null for an event from before cluster version 2.
		Time    *string           `json:"time"`
		Headers map[string]string `json:"headers"`
		Text    *string           `json:"data,omitempty"`
		Binary  []byte            `json:"data_base64,omitempty"`
		Parked  bool              `json:"was_parked,omitempty"`
		Attempt int               `json:"attempt,omitempty"`
	}{header: head, Stream: e.Name, Headers: e.Headers, Parked: e.WasParked, Attempt: e.Attempt}
	if e.Headers == nil {
		line.Headers = map[string]string{}
	}
	if !e.Time.IsZero() {
		line.Time = new(e.Time.UTC().Format(api.TimeLayout))
	}
	if e.Type == client.StreamDeleted && !o.json {
		o.note("%s%s was deleted", where, printable(e.Name)) // A line of output would pass for an event.
		return nil
	} else if e.Type == client.StreamDeleted {
		return o.object(line)
	}
	if utf8.Valid(e.Data) {
		line.Text = new(string(e.Data))
	} else {
		line.Binary = e.Data
	}
	if shown >= placed {
		where += e.Name + " "
	}
	if shown == full && !o.json {
		where += *cmp.Or(line.Time, new("-")) + " " + formatHeaders(e.Headers) + " "
	}
	return o.result(line, "%s%s", where, e.Data)
}

// progressJSON says how far a read or watch has got.
type progressJSON struct {
	Type      string        `json:"type"`
	Cursor    client.Cursor `json:"cursor"`
	Staleness uint64        `json:"staleness_ms"`
	holdJSON
}

func toProgressJSON(cursor client.Cursor, asOf time.Time, held api.HoldReason) progressJSON {
	return progressJSON{"progress", cursor, feed.StalenessNow(asOf), toHoldJSON(held)}
}

// progress prints, only as JSON, how far a watch has got.
func (o *output) progress(cursor client.Cursor, asOf time.Time, held api.HoldReason) error {
	if !o.json {
		return nil
	}
	return o.object(toProgressJSON(cursor, asOf, held))
}

// resync prints that a watch goes on from offset, and not from its cursor.
func (o *output) resync(shard uint32, offset uint64, cursor client.Cursor, asOf time.Time) error {
	if !o.json {
		o.note("resync: shard %d can't go on from the cursor, and starts again at offset %d", shard, offset)
		return nil
	}
	return o.object(struct {
		Type      string        `json:"type"`
		Shard     uint32        `json:"shard"`
		Offset    uint64        `json:"offset"`
		Cursor    client.Cursor `json:"cursor"`
		Staleness uint64        `json:"staleness_ms"`
	}{"resync", shard, offset, cursor, feed.StalenessNow(asOf)})
}
