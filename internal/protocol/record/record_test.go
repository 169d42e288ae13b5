package record

import (
	"bytes"
	"testing"
)

// Whatever passes Check is safe to take apart, and Encode puts it together again.
func FuzzCheck(f *testing.F) {
	f.Add([]byte(New(Event, "orders", Origin{Producer: 7, Sequence: 300, Floor: 290}, true, []byte("data"))))
	f.Add([]byte(New(Expired, "billing", Origin{}, false, nil)))
	f.Add([]byte(New(Refused, "", Origin{Producer: 1}, false, []byte{1})))
	f.Add([]byte(New(CursorSaved, "reader", Origin{Producer: 7, Sequence: 1, Tenant: 300}, false, []byte("data"))))
	f.Add([]byte(Parts{Name: "orders", Origin: Origin{Producer: 7, Sequence: 1, Tenant: 3}, Key: &Key{1, 2, 3}, Data: []byte("data")}.Encode()))
	f.Add([]byte(extendedSample().Encode()))
	f.Add([]byte{byte(extended), 0})
	f.Add([]byte{byte(extended), 0, byte(Event), 3, byte(TagHeaders), 1, 9})
	f.Add([]byte{flagOrigin, 200})
	f.Add([]byte{flagKey, 0})
	f.Add([]byte{flagKey | flagOrigin, 0, 1, 2, 3, 4, 5, 6, 7, 8, 1, 0})
	f.Fuzz(func(t *testing.T, b []byte) {
		r := Record(b)
		if r.Check() != nil {
			return
		}
		var key *Key
		if r.HasKey() {
			key = new(r.Key())
		}
		_ = r.Fields().Time()
		again := Parts{Kind: r.Kind(), Name: string(r.Name()), Origin: r.Origin(), Key: key, More: r.More(), Fields: r.Fields(), Data: r.Data()}.Encode()
		if again.Check() != nil || again.Kind() != r.Kind() || again.More() != r.More() || !bytes.Equal(again.Fields(), r.Fields()) ||
			!bytes.Equal(again.Name(), r.Name()) || !bytes.Equal(again.Data(), r.Data()) ||
			r.Origin().Producer != 0 && again.Origin() != r.Origin() {
			t.Fatalf("%x came back as %x", r, again)
		}
	})
}
