import { type ServiceError, status } from "@grpc/grpc-js";

import { Status } from "./generated/status.js";
import { Conflict } from "./generated/tideline.js";

/** The name of a gRPC code. `api/tideline.proto` says what each means. */
export type Code = keyof typeof status;

/** The base of every error of this package. */
export class TidelineError extends Error {
  constructor(
    readonly code: Code,
    message: string,
    options?: ErrorOptions,
  ) {
    super(message, options);
    this.name = new.target.name;
  }
}

/** The call has had no effect, and never will. */
export class RefusedError extends TidelineError {}

/** A write's condition, revision or fence does not hold. */
export class ConflictError extends RefusedError {
  constructor(
    message: string,
    /** What the write found. An append has none. */
    readonly found?: Conflict,
  ) {
    super("FAILED_PRECONDITION", message);
  }
}

/** Events after a read's cursor were trimmed (`OUT_OF_RANGE`) or lost (`DATA_LOSS`). */
export class GapError extends RefusedError {
  constructor(
    code: Code,
    message: string,
    /** The next cursor that can be read. */
    readonly resume: string,
  ) {
    super(code, message);
  }
}

/** The write takes effect at most once, and perhaps later. To make it again may store a second copy. */
export class UnknownOutcomeError extends TidelineError {
  declare readonly cause: TidelineError;

  constructor(cause: TidelineError) {
    super("UNKNOWN", `the write may have taken effect: ${cause.message}`, { cause });
  }
}

/** A lease has ended, or has gone a TTL without a renewal. Another holder may have taken over. */
export class LeaseLostError extends TidelineError {}

/** The reason for a signal that a program may give to its writes. A refusal would say that those have had no effect. */
export function asLoss(why: unknown): unknown {
  return why instanceof RefusedError ? new LeaseLostError(why.code, why.message, { cause: why }) : why;
}

const refusals: ReadonlySet<Code> = new Set([
  "INVALID_ARGUMENT",
  "OUT_OF_RANGE",
  "NOT_FOUND",
  "ALREADY_EXISTS",
  "RESOURCE_EXHAUSTED",
  "UNAUTHENTICATED",
  "PERMISSION_DENIED",
  "ABORTED",
  "UNIMPLEMENTED",
  "DATA_LOSS",
]);

export function fromCode(number: number, message: string): TidelineError {
  const code = (status[number] as Code | undefined) ?? "UNKNOWN";
  if (code === "FAILED_PRECONDITION") return new ConflictError(message);
  return refusals.has(code) ? new RefusedError(code, message) : new TidelineError(code, message);
}

export function fromStatus({ code, details, metadata }: ServiceError): TidelineError {
  const error = fromCode(code, details);
  const resume = metadata.get("tideline-resume").at(0);
  if (resume !== undefined) return new GapError(error.code, details, resume.toString());
  const found = metadata
    .get("grpc-status-details-bin")
    .flatMap((trailer) => Status.decode(trailer as Buffer).details)
    .find((detail) => detail.typeUrl.endsWith("/tideline.v1.Conflict"));
  return found && error instanceof ConflictError ? new ConflictError(details, Conflict.decode(found.value)) : error;
}

export function hasCode(error: unknown, ...codes: Code[]): boolean {
  return error instanceof TidelineError && codes.includes(error.code);
}

/** Whether the same call may succeed later, or at another node. */
export function isTransient(error: unknown): boolean {
  return error instanceof TidelineError && (!(error instanceof RefusedError) || error.code === "ABORTED");
}

/** The answer to a write's last try, whatever became of the earlier ones. */
export function lastAnswer(error: unknown): unknown {
  return error instanceof UnknownOutcomeError ? error.cause : error;
}

/** The longest delay that an error, its causes and the errors that it aggregates ask for, or 0. */
export function retryAfterMs(error: unknown): number {
  let longest = 0;
  const errors = new Set([error]);
  for (const one of errors) {
    if (one instanceof RetryAfter) longest = Math.max(longest, one.ms);
    if (one instanceof Error) errors.add(one.cause);
    if (one instanceof AggregateError) for (const each of one.errors) errors.add(each);
  }
  return longest;
}

/**
 * A handler throws this to have its event tried again no sooner than `ms`, up to an hour. It counts as a failure.
 * It is also found in an AggregateError, or as the cause of another error.
 */
export class RetryAfter extends Error {
  override readonly name = "RetryAfter";
  readonly ms: number;

  constructor(ms: number, message = "the handler has asked for a retry", options?: ErrorOptions) {
    super(message, options);
    if (Number.isNaN(Number(ms))) throw new RangeError(`RetryAfter takes milliseconds, and not ${String(ms)}`);
    this.ms = Math.min(Math.max(Math.ceil(ms), 1), 3_600_000);
  }
}
