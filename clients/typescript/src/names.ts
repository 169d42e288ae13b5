import dns from "node:dns/promises";
import { isIP } from "node:net";

import { TidelineError } from "./errors.js";
import { Condition, now } from "./waiting.js";

/** The pause between a name's look-ups. A failed one may have been a query for each search domain. */
const AFTER_ANSWER = 1000;
const AFTER_FAILURE = 2000;

function hostOf(given: string): string {
  return given.replace(/^\[|\]?:\d+$/g, "");
}

/** One of the IP addresses that a HOST:PORT stands for. */
export class Address {
  constructor(
    /** As the user gave it. TLS checks its host. */
    readonly given: string,
    readonly ip: string,
  ) {}

  get host(): string {
    return hostOf(this.given);
  }

  get target(): string {
    const port = this.given.slice(this.given.lastIndexOf(":") + 1);
    return this.ip.includes(":") ? `[${this.ip}]:${port}` : `${this.ip}:${port}`;
  }

  toString(): string {
    return this.given === this.target ? this.given : `${this.given} at ${this.ip}`;
  }
}

interface Name {
  given: string;
  /** When the next look-up may begin. It is infinite during one. */
  nextAt: number;
  hasAddresses: boolean;
  /** Why the last look-up failed, if it did. */
  failure?: string;
}

function insertAnywhere<T>(list: T[], item: T): void {
  list.splice(Math.floor(Math.random() * (list.length + 1)), 0, item);
}

/** Keeps the last good addresses of each name. No dial waits for a look-up, and none cancels one. */
export class Names {
  /** Each client has an order of its own, so those that leave a node spread over all the others. */
  addresses: Address[] = [];
  /** The last list that it has learnt. */
  members: string[] = [];
  readonly answered = new Condition();
  #names: Name[] = [];
  readonly #given: string[];
  /** The members' own addresses, but for those that were given. */
  #learnt: string[] = [];

  constructor(addrs: string[]) {
    this.#given = addrs;
    for (const given of addrs) this.#add(given);
  }

  #add(given: string): void {
    if (isIP(hostOf(given))) insertAnywhere(this.addresses, new Address(given, hostOf(given)));
    else insertAnywhere(this.#names, { given, nextAt: 0, hasAddresses: false });
  }

  /** Adds the members' addresses to those that were given, and drops those of former members. */
  learn(members: string[]): void {
    this.members = members;
    const targets = this.addresses.filter(({ given }) => this.#given.includes(given)).map(({ target }) => target);
    const learnt = members.filter((member) => !this.#given.includes(member) && !targets.includes(member));
    const stays = ({ given }: { given: string }) => this.#given.includes(given) || learnt.includes(given);
    this.addresses = this.addresses.filter(stays);
    this.#names = this.#names.filter(stays);
    for (const member of learnt) if (!this.#learnt.includes(member)) this.#add(member);
    this.#learnt = learnt;
    this.refresh();
  }

  /** The address that is so many steps after one. There must be some. */
  after(address: Address | undefined, steps: number): Address {
    const index = address ? Math.max(this.addresses.indexOf(address), 0) : 0;
    return this.addresses.at((index + steps) % this.addresses.length) as Address;
  }

  /** Looks up the name of an address that has failed, and the names that have none, unless that is too soon. */
  refresh(failed?: Address): void {
    for (const name of this.#names) {
      const wanted = !name.hasAddresses || failed?.given === name.given;
      if (wanted && now() >= name.nextAt) void this.#lookUp(name);
    }
  }

  async #lookUp(name: Name): Promise<void> {
    name.nextAt = Infinity;
    try {
      const answers = await dns.lookup(hostOf(name.given), { all: true });
      if (!this.#names.includes(name)) return;
      const unknown = new Set(answers.map(({ address }) => address));
      this.addresses = this.addresses.filter(({ given, ip }) => given !== name.given || unknown.delete(ip));
      for (const ip of unknown) insertAnywhere(this.addresses, new Address(name.given, ip));
      name.hasAddresses = true;
      name.failure = undefined;
    } catch (error) {
      name.failure = (error as Error).message;
    }
    name.nextAt = now() + (name.failure ? AFTER_FAILURE : AFTER_ANSWER);
    this.answered.notify();
  }

  /** Adds the first trouble with a look-up, if there is any, to why no node serves the client. */
  explain(why?: TidelineError): TidelineError {
    const name = this.#names.find((one) => this.#given.includes(one.given) && (one.failure ?? !one.hasAddresses));
    if (why && (!name || why.code === "UNAUTHENTICATED")) return why;
    const trouble = name?.failure ? `has failed: ${name.failure}` : "has had no answer";
    const causes = [why?.message, name && `the look-up of ${hostOf(name.given)} ${trouble}`];
    return new TidelineError("UNAVAILABLE", causes.filter(Boolean).join("; "));
  }
}
