package main

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/tideline/client"
)

// appenders is how many clients append. Each stream has one, so that its events can be numbered.
const appenders = 250

// startAppenders appends with the skew and the sizes of workloads/harborline.json, whether or not the cluster keeps up.
func (r *groupRun) startAppenders(ctx context.Context) {
	const zipf = 0.9
	total, cumulative := 0.0, make([][]float64, appenders)
	sums := make([]float64, appenders)
	for i := range groupStreams {
		weight := math.Pow(float64(i+1), -zipf)
		total, sums[i%appenders] = total+weight, sums[i%appenders]+weight
		cumulative[i%appenders] = append(cumulative[i%appenders], sums[i%appenders])
	}
	for a := range appenders {
		go r.appendAtRate(ctx, float64(*groupRate)*sums[a]/total, func() int {
			i, _ := slices.BinarySearch(cumulative[a], rand.Float64()*sums[a])
			return a + i*appenders
		})
	}
}

func (r *groupRun) appendAtRate(ctx context.Context, perSecond float64, pickStream func() int) {
	const least, most = 64, 1024
	c, random := r.connect(), rand.NewChaCha8([32]byte{byte(rand.Int())})
	check := func(_ client.Ack, err error) {
		if err != nil {
			r.fail(err)
		}
	}
	for due := time.Since(r.began); ctx.Err() == nil; time.Sleep(due - time.Since(r.began)) {
		i, payload := pickStream(), make([]byte, least+rand.IntN(most-least+1))
		_, _ = random.Read(payload) // It can't fail.
		s := &r.streams[i]
		stamp{i, int(r.phase.Load()), s.sent, due}.put(payload)
		s.sent++
		r.sent.Add(1)
		check(client.Ack{}, c.AppendAsync(context.WithoutCancel(ctx), s.name, check, payload))
		due += time.Duration(rand.ExpFloat64() / perSecond * float64(time.Second))
	}
}
