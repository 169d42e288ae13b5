package registry

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harborline/tideline/api"
)

const (
	// maxChunkWeight bounds what one change makes a replica copy and encode again. A
	// registration weighs its encoded size and slotWeight more.
	maxChunkWeight = 32 << 10
	slotWeight     = 128
)

// A service is the live registrations of one name.
type service struct {
	// chunks has them in order of instance. None is empty.
	chunks []*chunk
	// serving and unheard count those that take new work, and those that are marked.
	serving, unheard int
	// refill is what offer found, until the next change.
	refill *api.Refill
	// ring is nil while the service has one chunk and nobody has asked for a subset. See subset.go.
	ring *ring
}

// A chunk is a run of a service's registrations. Once it is shared with a snapshot or a checkpoint it
// is copied on write, so those see one state for as long as they last, and cost a pointer for each chunk.
type chunk struct {
	live           []*Registration
	bytes, unheard int
	shared         bool
	// all is the encoding of live, and offered that of those which offeredBy offers. Each is nil until it is wanted.
	all, offered []byte
	offeredBy    api.Refill
}

func newChunk(live []*Registration) *chunk {
	c := &chunk{live: live}
	for _, reg := range live {
		c.count(reg, +1)
	}
	return c
}

func (c *chunk) count(reg *Registration, n int) {
	if c.bytes += n * len(reg.Data); reg.Unheard {
		c.unheard += n
	}
}

func (c *chunk) weight() int { return c.bytes + slotWeight*len(c.live) }

// search returns the chunk in which an instance is or belongs, and its place there. The service must have a chunk.
func (s *service) search(instance string) (c, i int, found bool) {
	c, _ = slices.BinarySearchFunc(s.chunks[:len(s.chunks)-1], instance, func(c *chunk, name string) int {
		return cmp.Compare(c.live[len(c.live)-1].Instance, name)
	})
	i, found = slices.BinarySearchFunc(s.chunks[c].live, instance, func(r *Registration, name string) int { return cmp.Compare(r.Instance, name) })
	return c, i, found
}

func (s *service) get(instance string) *Registration {
	if c, i, found := s.search(instance); found {
		return s.chunks[c].live[i]
	}
	return nil
}

// edit returns the chunk at an index, ready to be changed.
func (s *service) edit(index int) *chunk {
	c := s.chunks[index]
	s.refill, c.all, c.offered = nil, nil, nil // A snapshot that is slow to leave must not keep old encodings alive.
	if c.shared {
		c = &chunk{live: append(make([]*Registration, 0, len(c.live)+1), c.live...), bytes: c.bytes, unheard: c.unheard}
		s.chunks[index] = c
	}
	return c
}

// put adds a registration, or replaces the one with its name.
func (s *service) put(reg *Registration) {
	s.count(reg, +1)
	if len(s.chunks) == 0 {
		s.chunks = []*chunk{newChunk([]*Registration{reg})}
		return
	}
	index, i, found := s.search(reg.Instance)
	c := s.edit(index)
	if c.count(reg, +1); found {
		s.count(c.live[i], -1)
		c.count(c.live[i], -1)
		c.live[i] = reg
	} else {
		c.live = slices.Insert(c.live, i, reg)
	}
	if s.ring != nil {
		s.ring.ReplaceOrInsert(spotOf(reg.Instance), reg)
	}
	if half := len(c.live) / 2; half > 0 && c.weight() > maxChunkWeight {
		s.chunks = slices.Replace(s.chunks, index, index+1, newChunk(slices.Clone(c.live[:half])), newChunk(slices.Clone(c.live[half:])))
		s.needRing() // It is cheap to build now, and would take a long turn later.
	}
}

func (s *service) remove(instance string) {
	index, i, found := s.search(instance)
	if !found {
		return
	}
	c := s.edit(index)
	s.count(c.live[i], -1)
	c.count(c.live[i], -1)
	if c.live = slices.Delete(c.live, i, i+1); s.ring != nil {
		s.ring.Delete(spotOf(instance))
	}
	if len(c.live) == 0 {
		s.chunks = slices.Delete(s.chunks, index, index+1)
	}
	s.mergeIfSmall(index)
	s.mergeIfSmall(index - 1)
}

// mergeIfSmall joins a chunk and the next, so that a service that shrinks has fewer chunks too.
func (s *service) mergeIfSmall(i int) {
	if i >= 0 && i+1 < len(s.chunks) && s.chunks[i].weight()+s.chunks[i+1].weight() < maxChunkWeight/2 {
		s.chunks = slices.Replace(s.chunks, i, i+2, newChunk(slices.Concat(s.chunks[i].live, s.chunks[i+1].live)))
	}
}

// count adds a registration to the service's figures, or with -1 takes it out.
func (s *service) count(reg *Registration, n int) {
	if reg.Serving() {
		s.serving += n
	} else if reg.Unheard {
		s.unheard += n
	}
}

// offer returns which of the unheard are offered. It visits the instances only while most of them are unheard.
func (s *service) offer() api.Refill {
	if !s.mayRefill() {
		return api.NoRefill
	}
	if s.refill == nil {
		s.refill = new(api.RefillOf(func(yield func(api.Standing) bool) {
			for _, c := range s.chunks {
				for _, reg := range c.live {
					if !yield(reg.Standing) {
						return
					}
				}
			}
		}))
	}
	return *s.refill
}

func (s *service) mayRefill() bool { return s.unheard > s.serving }

// encodeAll returns an encoded api.Instances.
func (c *chunk) encodeAll() []byte {
	if c.all == nil {
		c.all = encodeInstances(c.live)
	}
	return c.all
}

// encodeOffered is encodeAll for the instances that callers should be given.
func (c *chunk) encodeOffered(refill api.Refill) []byte {
	if c.unheard == 0 {
		return c.encodeAll()
	}
	if c.offered == nil || c.offeredBy != refill {
		offered := slices.DeleteFunc(slices.Clone(c.live), func(reg *Registration) bool { return !refill.Offers(reg.Standing) })
		c.offered, c.offeredBy = encodeInstances(offered), refill
	}
	return c.offered
}

// encodeInstances returns an encoded api.Instances, which is never nil.
func encodeInstances(registrations []*Registration) []byte {
	const instancesField = 1
	size := 0
	for _, reg := range registrations {
		size += protowire.SizeTag(instancesField) + protowire.SizeBytes(len(reg.Data))
	}
	encoded := make([]byte, 0, size)
	for _, reg := range registrations {
		encoded = protowire.AppendBytes(protowire.AppendTag(encoded, instancesField, protowire.BytesType), reg.Data)
	}
	return encoded
}
