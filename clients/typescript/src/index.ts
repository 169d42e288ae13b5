export { Tideline } from "./client.js";
export type {
  AppendOptions,
  DiscoverOptions,
  LookUpOptions,
  Payload,
  ReadOptions,
  WatchOptions,
  WatchSource,
} from "./client.js";
export type { CallOptions } from "./cluster.js";
export type { ClientOptions } from "./config.js";
export {
  type Code,
  ConflictError,
  GapError,
  LeaseLostError,
  RefusedError,
  RetryAfter,
  TidelineError,
  UnknownOutcomeError,
} from "./errors.js";
export type * as api from "./generated/tideline.js";
export type { Event, FencingToken, Registration, Timer, Value } from "./generated/tideline.js";
export type { ConsumeOptions, Delivery, Handler } from "./group.js";
export type { Description, Lease, RegisterOptions } from "./lease.js";
export type { Lock, LockOptions } from "./lock.js";
export type { CancelTimerOptions, ListTimersOptions, SetTimerOptions, TimerTime } from "./timers.js";
export type { Tracing } from "./tracing.js";
export type { PutOptions } from "./values.js";
export { offered, type WatchedList } from "./watch.js";
