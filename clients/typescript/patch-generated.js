// The generated code assigns a map's entries to an object, which drops a header or metadata named "__proto__".
// It also takes a string for a number, and names no field when it refuses one.
import { readFileSync, writeFileSync } from "node:fs";

const path = new URL("src/generated/tideline.ts", import.meta.url);
const assignment = /(acc|message\.\w+)\[(key|entry\d+\.key)\] = (.+);/g;
const setEntry = `
function setEntry(map: object, key: PropertyKey, value: unknown): void {
  Object.defineProperty(map, key, { value, enumerable: true, writable: true, configurable: true });
}
`;
const patched = readFileSync(path, "utf8")
  .replace(assignment, "setEntry($1, $2, $3);")
  .replace(/\.uint32\((message\.(\w+))\)/g, '.uint32(uint32("$2", $1))')
  .replace(/BigInt\((object\.(\w+))\)/g, 'uint64("$2", $1)');
writeFileSync(path, `${patched}import { uint32, uint64 } from "../numbers.js";\n${setEntry}`);
