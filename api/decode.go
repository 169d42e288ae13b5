package api

import "google.golang.org/protobuf/encoding/protowire"

// These are fields of a Response.
const entriesField, routesField protowire.Number = 9, 17

// Clear empties r, and keeps the memory of its entries and its routes for a later Decode.
func (r *Response) Clear() {
	if r.Routes != nil {
		r.Routes.recycle()
	}
	entries := r.Entries
	for _, e := range entries {
		*e = Entry{}
	}
	*r = Response{Entries: entries[:0]}
}

// Decode fills a new or cleared Response, whose fields will point into b. It is
// UnmarshalVTUnsafe, with two allocations for all the entries, and as a rule none for the shards' routes.
func (r *Response) Decode(b []byte) error {
	return decodeAround(b, r, entriesField, routesField, func(number protowire.Number, field, rest []byte) error {
		if number == routesField {
			if r.Routes == nil {
				r.Routes = spareRoutes.Get().(*Routes)
			}
			return r.Routes.decode(field)
		}
		return nextItem(&r.Entries, number, rest).UnmarshalVTUnsafe(field)
	})
}

// decodeAround has the generated code add b's fields to m, but gives take the content of each
// length-delimited field that has one of two numbers, and the fields after it.
func decodeAround(b []byte, m interface{ UnmarshalVTUnsafe([]byte) error }, one, other protowire.Number, take func(_ protowire.Number, field, rest []byte) error) error {
	for rest := b; len(rest) > 0; {
		number, kind, tagSize := protowire.ConsumeTag(rest)
		if tagSize < 0 {
			return protowire.ParseError(tagSize)
		}
		size := protowire.ConsumeFieldValue(number, kind, rest[tagSize:])
		if size < 0 {
			return protowire.ParseError(size)
		}
		before, value := b[:len(b)-len(rest)], rest[tagSize:]
		if rest = value[size:]; (number != one && number != other) || kind != protowire.BytesType {
			continue
		}
		if len(before) > 0 {
			if err := m.UnmarshalVTUnsafe(before); err != nil {
				return err
			}
		}
		field, _ := protowire.ConsumeBytes(value)
		if err := take(number, field, rest); err != nil {
			return err
		}
		b = rest
	}
	return m.UnmarshalVTUnsafe(b)
}

// nextItem lengthens a repeated field by an empty message. If the list has none to spare
// beyond its end, it makes as many at once as it will need for those in rest too.
func nextItem[T any](list *[]*T, number protowire.Number, rest []byte) *T {
	length := len(*list)
	if length == cap(*list) {
		items := make([]T, max(1+countNumbered(rest, number), length))
		longer := append(make([]*T, 0, length+len(items)), *list...)
		for i := range items {
			longer = append(longer, &items[i])
		}
		*list = longer
	}
	*list = (*list)[:length+1]
	return (*list)[length]
}

// countNumbered counts those that have a number, as far as b is well formed.
func countNumbered(b []byte, number protowire.Number) (count int) {
	for {
		its, _, size := protowire.ConsumeField(b)
		if size < 0 {
			return count
		}
		if b = b[size:]; its == number {
			count++
		}
	}
}
