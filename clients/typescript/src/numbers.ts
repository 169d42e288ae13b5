import { inspect } from "node:util";

import { RefusedError } from "./errors.js";

// Types don't stop a string from `process.env`. The encoder would take it, but to add a time to it joins the two as text.

export function wrongOption(name: string, wanted: string, value: unknown): RefusedError {
  return new RefusedError("INVALID_ARGUMENT", `${name} must be ${wanted}, not the ${typeof value} ${inspect(value)}`);
}

export function uint32(name: string, value: unknown): number {
  if (typeof value === "number" && value >>> 0 === value) return value;
  throw wrongOption(name, "a whole number from 0 to 4294967295", value);
}

export function uint64(name: string, value: unknown): bigint {
  const exact = Number.isSafeInteger(value) ? BigInt(value as number) : value;
  if (typeof exact === "bigint" && BigInt.asUintN(64, exact) === exact) return exact;
  throw wrongOption(name, "a bigint of 64 bits, and not negative", value);
}
