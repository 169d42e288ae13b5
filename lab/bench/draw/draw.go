// Package draw makes the random choices that a workload leaves open: which
// stream, how large, and when.
package draw

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/workload"
)

// zipfHead is how many ranks a Zipf has a table for. Beyond it the weights
// change so slowly that an integral stands in for their sum.
const zipfHead = 1 << 16

// A Zipf draws ranks from 0 to n-1, rank k with weight 1/(k+1)^s. Unlike the
// standard library's, it allows s <= 1.
type Zipf struct {
	n     int
	s     float64
	head  []float64 // Running totals of the weights.
	total float64
}

// NewZipf returns a Zipf of n ranks with the exponent s.
func NewZipf(n int, s float64) *Zipf {
	z := &Zipf{n: n, s: s, head: make([]float64, min(n, zipfHead))}
	for rank := range z.head {
		z.total += math.Pow(float64(rank+1), -s)
		z.head[rank] = z.total
	}
	if n > zipfHead {
		z.total += z.integral(float64(n)+0.5) - z.integral(zipfHead+0.5)
	}
	return z
}

// Head returns how many of the first ranks matter one by one.
func (z *Zipf) Head() int { return len(z.head) }

// Share returns the chance of a rank.
func (z *Zipf) Share(rank int) float64 { return math.Pow(float64(rank+1), -z.s) / z.total }

// Draw returns a rank.
func (z *Zipf) Draw(r *rand.Rand) int {
	u := r.Float64() * z.total
	beyond := u - z.head[len(z.head)-1]
	if beyond <= 0 {
		rank, _ := slices.BinarySearch(z.head, u)
		return rank
	}
	rank := int(z.inverse(z.integral(zipfHead+0.5)+beyond) - 0.5)
	return min(max(rank, 0), z.n-1)
}

func (z *Zipf) integral(x float64) float64 {
	if z.s == 1 {
		return math.Log(x)
	}
	return math.Pow(x, 1-z.s) / (1 - z.s)
}

func (z *Zipf) inverse(area float64) float64 {
	if z.s == 1 {
		return math.Exp(area)
	}
	return math.Pow(area*(1-z.s), 1/(1-z.s))
}

// Size returns a log-uniform number of bytes.
func Size(r *rand.Rand, s workload.Size) int {
	if s.Min == s.Max {
		return s.Min
	}
	// Shifted by one, so that the smallest size may be 0.
	low, high := float64(s.Min+1), float64(s.Max+2)
	return min(int(low*math.Exp(r.Float64()*math.Log(high/low)))-1, s.Max)
}

// Gap returns the time to the next of a Poisson process's arrivals.
func Gap(r *rand.Rand, perSecond float64) time.Duration {
	if perSecond == 0 {
		return history.Never
	}
	return time.Duration(min(r.ExpFloat64()/perSecond*float64(time.Second), float64(history.Never)/2))
}

// Bytes fills b with random bytes.
func Bytes(r *rand.Rand, b []byte) {
	for ; len(b) >= 8; b = b[8:] {
		binary.LittleEndian.PutUint64(b, r.Uint64())
	}
	for i := range b {
		b[i] = byte(r.Uint32())
	}
}

// Text returns n random characters. Metadata has to be text.
func Text(r *rand.Rand, n int) string {
	text := make([]byte, n)
	Bytes(r, text)
	for i, b := range text {
		text[i] = '!' + b%('~'-'!'+1)
	}
	return string(text)
}
