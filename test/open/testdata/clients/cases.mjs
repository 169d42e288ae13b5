// The TypeScript programs of the scripts in this folder.
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import net from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

const { Tideline } = await import(`${process.env.ROOT}/clients/typescript/dist/index.js`);
const { ADDR, DIRECT, BIN } = process.env;
const control = process.env.CONTROL === "1";
const direct = new Tideline({ addrs: DIRECT });
const cli = (...args) => execFileSync(BIN, [...args, "--addr", DIRECT]);

const cases = {
};

const [bug, text] = await cases[process.argv[2]]();
console.log(bug ? "BUG" : "OK", text);
process.exit();
