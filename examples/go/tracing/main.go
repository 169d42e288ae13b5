// Command tracing places an order and handles it in a group, and prints the OpenTelemetry spans of both.
// They are in one trace, which the event's header traceparent has carried.
package main

import (
	"context"
	"flag"
	"log"
	"strings"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/stdout/stdouttrace"
	"go.opentelemetry.io/otel/propagation"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"github.com/harborline/tideline/client"
)

// tracing is all that joins the two libraries. Copy it into your program.
func tracing(tracer trace.Tracer, propagator propagation.TextMapPropagator) client.Tracing {
	return client.Tracing{
		Inject: func(ctx context.Context, headers map[string]string) {
			propagator.Inject(ctx, propagation.MapCarrier(headers))
		},
		Around: func(ctx context.Context, e client.Event, handle func(context.Context, client.Event) error) error {
			ctx, span := tracer.Start(propagator.Extract(ctx, propagation.MapCarrier(e.Headers)), "handle",
				trace.WithSpanKind(trace.SpanKindConsumer), trace.WithAttributes(attribute.String("messaging.destination.name", e.Name)))
			defer span.End()
			err := handle(ctx, e)
			if err != nil {
				span.SetStatus(codes.Error, err.Error())
			}
			return err
		},
	}
}

func main() {
	addr := flag.String("addr", "127.0.0.1:7400", "the cluster's nodes, separated by commas")
	flag.Parse()
	if err := run(strings.Split(*addr, ",")); err != nil {
		log.Fatal(err)
	}
}

func run(addrs []string) error {
	exporter, err := stdouttrace.New()
	if err != nil {
		return err
	}
	tracer := sdk.NewTracerProvider(sdk.WithSyncer(exporter)).Tracer("shop")
	c, err := client.New(client.Config{Addrs: addrs, Tracing: tracing(tracer, propagation.TraceContext{})})
	if err != nil {
		return err
	}
	defer c.Close()

	placing, span := tracer.Start(context.Background(), "place order", trace.WithSpanKind(trace.SpanKindProducer))
	order, err := c.Append(placing, "traced/orders", []byte("two books"))
	span.End()
	if err != nil {
		return err
	}

	// The handler could be in any other process, or language.
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	return c.Consume(ctx, "tracer", "traced/", client.ConsumeOptions{}, func(ctx context.Context, e client.Event) error {
		_, span := tracer.Start(ctx, "charge card")
		span.End()
		if e.Offset == order.Offset {
			stop()
		}
		return nil
	})
}
