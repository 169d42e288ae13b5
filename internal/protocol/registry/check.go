package registry

import (
	"cmp"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/harborline/tideline/api"
)

// CheckChange says what is wrong with a request to register, update or deregister an instance.
func CheckChange(r *api.Request) error {
	w := r.Write
	in := cmp.Or(w.Register, w.Update, w.Deregister)
	switch ttl, linger := time.Duration(in.TtlMs)*time.Millisecond, time.Duration(in.GetLingerMs())*time.Millisecond; {
	case in.Service != w.Name:
		return fmt.Errorf("the write is for service %.255q, but its instance is of %.255q", w.Name, in.Service)
	case w.Register != nil && (ttl < api.MinTTL || ttl > api.MaxTTL):
		return fmt.Errorf("the TTL is %v: use %v to %v", ttl, api.MinTTL, api.MaxTTL)
	case w.Register != nil && linger > api.MaxLinger:
		return fmt.Errorf("the linger is %v: use at most %v", linger, api.MaxLinger)
	case api.InstanceBytes(in) > api.MaxInstanceBytes:
		return fmt.Errorf("the registration has %d bytes: the limit is %d", api.InstanceBytes(in), api.MaxInstanceBytes)
	case !validText(in):
		return errors.New("the registration's endpoint and metadata must be UTF-8")
	}
	return api.CheckName("instance", in.Instance)
}

// validText keeps one bad registration from making a whole service unreadable
// to clients whose protobuf library checks strings.
func validText(in *api.Instance) bool {
	for k, v := range in.Meta {
		if !utf8.ValidString(k) || !utf8.ValidString(v) {
			return false
		}
	}
	return utf8.ValidString(in.Endpoint)
}
