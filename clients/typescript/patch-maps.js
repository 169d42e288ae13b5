// The generated code assigns a map's entries to an object, which drops a header or metadata named "__proto__".
import { readFileSync, writeFileSync } from "node:fs";

const path = new URL("src/generated/tideline.ts", import.meta.url);
const assignment = /(acc|message\.\w+)\[(key|entry\d+\.key)\] = (.+);/g;
const setEntry = `
function setEntry(map: object, key: PropertyKey, value: unknown): void {
  Object.defineProperty(map, key, { value, enumerable: true, writable: true, configurable: true });
}
`;
writeFileSync(path, readFileSync(path, "utf8").replace(assignment, "setEntry($1, $2, $3);") + setEntry);
