package api

// A shard takes a write for a retry if it has the producer and the sequence of an earlier one. A gRPC
// caller that uses its producer's name again counts from 1 again, so its new appends would be acknowledged
// and not stored. From ClusterVersion4 a gateway therefore sends its caller's sequence with a tag, which is
// a checksum of the append, in the low bits. Tagged sequences rise as the caller's do, and are above all
// others. So a shard orders and recalls them like any other, and only distances need the tag taken off.

const (
	sequenceTagBits = 20
	firstTagged     = 1 << 48
	// MaxProducerSequence is the highest sequence that a gRPC caller may use.
	MaxProducerSequence = (1<<64-firstTagged)>>sequenceTagBits - 1
)

// TagSequence returns a sequence, of at most MaxProducerSequence, with the low bits of a checksum.
func TagSequence(sequence, checksum uint64) uint64 {
	return firstTagged + sequence<<sequenceTagBits + checksum%(1<<sequenceTagBits)
}

// UntagSequence undoes TagSequence. It leaves a sequence without a tag as it is.
func UntagSequence(sequence uint64) uint64 {
	if sequence < firstTagged {
		return sequence
	}
	return (sequence - firstTagged) >> sequenceTagBits
}

// SequencesAhead returns how far a sequence is above an earlier one of its producer. Either may have a tag.
func SequencesAhead(sequence, earlier uint64) uint64 {
	return UntagSequence(sequence) - UntagSequence(earlier)
}
