import type { Event } from "./generated/tideline.js";
import type { Handler } from "./group.js";

/** Carries a trace from an append or a timer to the handler of its event, in headers such as `traceparent`. */
export interface Tracing {
  /** Adds the caller's headers to an empty object, within `append` and `setTimer`. The call's own take precedence. */
  inject?: (headers: Record<string, string>) => void;
  /** Stands between `consume` and its handler. It must call `handle` once, and settle as that does. */
  around?: (event: Event, handle: () => Promise<unknown>) => Promise<unknown>;
}

/** Returns a call's options, with the headers of its trace. */
export function withTrace<O extends { headers?: Record<string, string> }>(tracing: Tracing, options: O): O {
  if (!tracing.inject) return options;
  const headers: Record<string, string> = {};
  tracing.inject(headers);
  return { ...options, headers: { ...headers, ...options.headers } };
}

export function traced(tracing: Tracing, handler: Handler): Handler {
  const around = tracing.around?.bind(tracing);
  if (!around) return handler;
  return (event, delivery) => around(event, async () => await handler(event, delivery));
}
