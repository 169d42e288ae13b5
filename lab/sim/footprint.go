package sim

import (
	"log/slog"
	"reflect"

	"github.com/harborline/tideline/lab/sim/memdisk"
)

// Footprint returns the bytes that a running node's protocol can reach, by the struct
// field that leads to them, such as "session.Set.sessions". It walks the real objects, so
// a field that is added later is counted too.
//
// It counts lengths and not capacities, which would depend on the worst moment so
// far. Reflection can't look inside a closure, so what only a callback holds is left out.
func (n *Node) Footprint() map[string]int {
	w := walker{bytes: map[string]int{}, seen: map[visit]bool{}, names: map[reflect.Type][]string{}}
	w.walk(reflect.ValueOf(n.process.node), "node.Node")
	return w.bytes
}

// outside has the types through which a node reaches the simulated world.
var outside = map[reflect.Type]bool{
	reflect.TypeFor[*memdisk.Disk](): true,
	reflect.TypeFor[*link]():         true,
	reflect.TypeFor[*slog.Logger]():  true,
}

type walker struct {
	bytes map[string]int
	seen  map[visit]bool
	names map[reflect.Type][]string
}

type visit struct {
	address uintptr
	length  int
	of      reflect.Type
}

// firstVisit reports whether v is a pointer, slice or map that leads somewhere new.
func (w *walker) firstVisit(v reflect.Value, length int) bool {
	key := visit{v.Pointer(), length, v.Type()}
	if v.IsNil() || outside[v.Type()] || w.seen[key] {
		return false
	}
	w.seen[key] = true
	return true
}

// walk charges what v points at to field. The size of v itself has been counted.
func (w *walker) walk(v reflect.Value, field string) {
	switch v.Kind() {
	case reflect.String:
		w.bytes[field] += v.Len()
	case reflect.Interface:
		w.walk(v.Elem(), field)
	case reflect.Pointer:
		if w.firstVisit(v, 1) {
			w.bytes[field] += int(v.Type().Elem().Size())
			w.walk(v.Elem(), field)
		}
	case reflect.Slice:
		if w.firstVisit(v, v.Len()) {
			w.bytes[field] += v.Len() * int(v.Type().Elem().Size())
			w.walkElements(v, field)
		}
	case reflect.Array:
		w.walkElements(v, field)
	case reflect.Map:
		if w.firstVisit(v, v.Len()) {
			w.bytes[field] += v.Len() * int(v.Type().Key().Size()+v.Type().Elem().Size())
			for key, value := range v.Seq2() {
				w.walk(key, field)
				w.walk(value, field)
			}
		}
	case reflect.Struct:
		for i, name := range w.fieldNames(v.Type()) {
			w.walk(v.Field(i), name)
		}
	}
}

func (w *walker) fieldNames(t reflect.Type) []string {
	if w.names[t] == nil {
		for field := range t.Fields() {
			w.names[t] = append(w.names[t], t.String()+"."+field.Name)
		}
	}
	return w.names[t]
}

func (w *walker) walkElements(v reflect.Value, field string) {
	if v.Type().Elem().Kind() == reflect.Uint8 {
		return
	}
	for i := range v.Len() {
		w.walk(v.Index(i), field)
	}
}
