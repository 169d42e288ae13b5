package dedup

import (
	"encoding/binary"
	"errors"
	"maps"
	"math/bits"
	"slices"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/pages"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/record"
)

const (
	// keyTicks is how many whole intervals between ticks a key is kept for.
	keyTicks = 8

	// keyEntryBytes is what a key takes, in memory and in a checkpoint alike:
	//
	//	key      20 bytes, a record.Key
	//	epoch     8 bytes
	//	offset    7 bytes
	//	refusal   1 byte, or 0 if the write took effect
	keyEntryBytes = record.KeyBytes + 16
	// MaxSavedKeyBytes is the most that a key adds to a checkpoint, if no other has its tenant.
	MaxSavedKeyBytes = keyEntryBytes + 2*binary.MaxVarintLen64

	// keyChunkBytes bounds what one key can make a turn copy or index again, as its chunk
	// grows. Smaller chunks would give a look-up more indexes to try.
	keyChunkBytes = keyEntryBytes << 16
)

// A keyTable has the outcome of each recent write that had an idempotency key. It is
// part of the shard's state: built from the records alone, and kept in checkpoints.
//
// A busy shard has hundreds of thousands of keys. So they are packed into a few byte
// slices, which the collector needn't scan, a checkpoint only copies, and a tick drops whole.
type keyTable struct {
	// generations has the keys that arrived between one tick and the next, oldest
	// first. New keys go into the last. It is nil while there are no keys.
	generations []keyGeneration
	// held counts the keys of each tenant.
	held fairshare.Account
}

type keyGeneration struct {
	// chunks are all full but the last, and none is empty.
	chunks   []keyChunk
	byTenant map[access.Tenant]int
}

type keyChunk struct {
	entries []byte

	// index is a hash table with linear probing, at most half full. A slot has the
	// number of an entry plus one, or 0. It covers the first indexed entries. Until
	// the chunk is full only look-ups extend it, so most followers have none.
	index   []uint32
	indexed int
}

func (t *keyTable) add(key record.Key, tenant access.Tenant, o Outcome, seed uint64) {
	if t.generations == nil {
		t.generations = make([]keyGeneration, 1, keyTicks+1)
	}
	g := &t.generations[len(t.generations)-1]
	if len(g.chunks) == 0 || len(g.chunks[len(g.chunks)-1].entries) == keyChunkBytes {
		g.chunks = append(g.chunks, keyChunk{})
	}
	c := &g.chunks[len(g.chunks)-1]
	c.entries = append(c.entries, key[:]...)
	c.entries = binary.LittleEndian.AppendUint64(c.entries, uint64(o.Epoch))
	c.entries = binary.LittleEndian.AppendUint64(c.entries, uint64(o.Offset)|uint64(o.Refusal)<<56)
	c.indexIfFull(seed)
	if g.byTenant == nil {
		g.byTenant = map[access.Tenant]int{}
	}
	g.byTenant[tenant]++
	t.held.Add(tenant, 1)
}

// oldestIsDue reports whether the next tick drops a generation.
func (t *keyTable) oldestIsDue() bool { return len(t.generations) > keyTicks }

// newestDue returns the offset of the last write whose key the next tick drops, if it drops any.
func (t *keyTable) newestDue() (offset record.Offset, any bool) {
	if !t.oldestIsDue() || len(t.generations[0].chunks) == 0 {
		return 0, false
	}
	chunks := t.generations[0].chunks
	entries := chunks[len(chunks)-1].entries
	return outcomeOf(entries[len(entries)-keyEntryBytes:]).Offset, true
}

// tick starts a new generation, and drops the one that ended keyTicks ticks ago.
func (t *keyTable) tick() {
	if t.oldestIsDue() {
		for tenant, count := range t.generations[0].byTenant {
			t.held.Add(tenant, -count)
		}
		t.generations = slices.Delete(t.generations, 0, 1)
	}
	if t.held.Total() == 0 {
		*t = keyTable{}
		return
	}
	t.generations = append(t.generations, keyGeneration{})
}

// find returns the newest entry that has the same ID as key, and whose contents may differ.
// afterTick leaves out what the next tick drops. The seed must always be the same.
func (t *keyTable) find(key record.Key, afterTick bool, seed uint64) (record.Key, Outcome, bool) {
	generations := t.generations
	if afterTick && t.oldestIsDue() {
		generations = generations[1:]
	}
	for i := range slices.Backward(generations) {
		if entry := generations[i].find(key.ID(), seed); entry != nil {
			return record.Key(entry), outcomeOf(entry), true
		}
	}
	return record.Key{}, Outcome{}, false
}

func outcomeOf(entry []byte) Outcome {
	position := binary.LittleEndian.Uint64(entry[record.KeyBytes+8:])
	return Outcome{
		Status:  Committed,
		Epoch:   record.Epoch(binary.LittleEndian.Uint64(entry[record.KeyBytes:])),
		Offset:  record.Offset(position &^ (0xff << 56)),
		Refusal: byte(position >> 56),
	}
}

func (g *keyGeneration) find(id record.KeyID, seed uint64) []byte {
	for i := range slices.Backward(g.chunks) {
		if entry := g.chunks[i].find(id, seed); entry != nil {
			return entry
		}
	}
	return nil
}

func (c *keyChunk) entry(i int) []byte { return c.entries[i*keyEntryBytes:][:keyEntryBytes] }

// firstSlot mixes in a random seed, because callers choose their keys and could
// otherwise search for many that share a slot.
func (c *keyChunk) firstSlot(id []byte, seed uint64) int {
	slot, _ := bits.Mul64(binary.LittleEndian.Uint64(id)*(seed|1), uint64(len(c.index)))
	return int(slot)
}

func (c *keyChunk) nextSlot(slot int) int { return (slot + 1) & (len(c.index) - 1) }

// find goes on to the end of the run of slots, where an entry follows those that were added before it.
func (c *keyChunk) find(id record.KeyID, seed uint64) (newest []byte) {
	c.extendIndex(seed)
	for slot := c.firstSlot(id[:], seed); c.index[slot] != 0; slot = c.nextSlot(slot) {
		if entry := c.entry(int(c.index[slot] - 1)); record.KeyID(entry) == id {
			newest = entry
		}
	}
	return newest
}

// indexIfFull spares a new writer from indexing a million keys at its first look-up.
func (c *keyChunk) indexIfFull(seed uint64) {
	if len(c.entries) == keyChunkBytes {
		c.extendIndex(seed)
	}
}

func (c *keyChunk) extendIndex(seed uint64) {
	count := len(c.entries) / keyEntryBytes
	if 2*count > len(c.index) {
		c.index, c.indexed = make([]uint32, 1<<bits.Len(uint(2*count))), 0
	}
	for ; c.indexed < count; c.indexed++ {
		slot := c.firstSlot(c.entry(c.indexed), seed)
		for c.index[slot] != 0 {
			slot = c.nextSlot(slot)
		}
		c.index[slot] = uint32(c.indexed + 1)
	}
}

// savedKeys is one generation in a checkpoint.
type savedKeys struct {
	Entries savedChunks `cbor:"1,keyasint"`
	// Tenants has a tenant and its count of keys by turns, in order of tenant, so
	// that replicas with the same state write the same bytes.
	Tenants []uint64 `cbor:"2,keyasint"`
}

// savedChunks is the entries of each of a generation's chunks. They are encoded as one string of bytes.
type savedChunks [][]byte

func (s savedChunks) bytes() (n int) {
	for _, entries := range s {
		n += len(entries)
	}
	return n
}

func (s savedChunks) MarshalBinary() ([]byte, error) {
	joined := pages.Grow(nil, s.bytes())
	for _, entries := range s {
		joined = append(joined, entries...)
	}
	return joined, nil
}

func (s *savedChunks) UnmarshalBinary(joined []byte) error {
	for entries := range slices.Chunk(joined, keyChunkBytes) {
		*s = append(*s, pages.Clone(entries))
	}
	return nil
}

// save shares the entries with the table, which only ever appends to them.
func (t *keyTable) save() (saved []savedKeys) {
	for _, g := range t.generations {
		var s savedKeys
		for _, c := range g.chunks {
			s.Entries = append(s.Entries, c.entries)
		}
		for _, tenant := range slices.Sorted(maps.Keys(g.byTenant)) {
			s.Tenants = append(s.Tenants, uint64(tenant), uint64(g.byTenant[tenant]))
		}
		saved = append(saved, s)
	}
	return saved
}

var errMalformedKeys = errors.New("malformed table of idempotency keys")

func restoreKeys(saved []savedKeys, seed uint64) (t keyTable, err error) {
	if len(saved) > keyTicks+1 {
		return keyTable{}, errMalformedKeys
	}
	for _, s := range saved {
		if s.Entries.bytes()%keyEntryBytes != 0 || len(s.Tenants)%2 != 0 {
			return keyTable{}, errMalformedKeys
		}
		g, uncounted := keyGeneration{byTenant: map[access.Tenant]int{}}, uint64(s.Entries.bytes()/keyEntryBytes)
		for pair := range slices.Chunk(s.Tenants, 2) {
			tenant, count := access.Tenant(pair[0]), pair[1]
			if count > uncounted {
				return keyTable{}, errMalformedKeys
			}
			uncounted -= count
			g.byTenant[tenant] += int(count)
			t.held.Add(tenant, int(count))
		}
		if uncounted > 0 {
			return keyTable{}, errMalformedKeys
		}
		for _, entries := range s.Entries {
			c := keyChunk{entries: entries}
			c.indexIfFull(seed)
			g.chunks = append(g.chunks, c)
		}
		t.generations = append(t.generations, g)
	}
	return t, nil
}
