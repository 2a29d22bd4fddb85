// Reading and settling quarantine entries. The page that shows them is quarantine.js.

import { call, list } from "./api.js";

const LISTED = 1000; // the most that the API gives at once
const SIDE_BY_SIDE = 5; // a browser has six connections, and the polling needs one
const KEPT_ASIDE = ["superseded", "lapsed", "spent", "released"];

/** Works on several items at a time. After a failure it starts on no more. */
export async function sideBySide(items, work) {
  const queue = items.toReversed();
  const worker = async () => {
    while (queue.length > 0) await work(queue.pop());
  };
  const ends = await Promise.allSettled(Array.from({ length: SIDE_BY_SIDE }, () => worker().finally(() => (queue.length = 0))));
  const failed = ends.find((end) => end.status === "rejected");
  if (failed) throw failed.reason;
}

/** The entries that a prefix, a depot and a reason select, as far as they have been read. */
export class Listing {
  entries = [];
  unreached = [];
  #unread; // {node, after} for each list that has more

  constructor(query) {
    this.query = query;
    // Each depot has its own list of the values that it keeps aside.
    this.ofEachDepot = !query.node && KEPT_ASIDE.includes(query.reason);
  }

  get whole() {
    return this.#unread?.length === 0;
  }

  async #lists() {
    if (!this.ofEachDepot) return [this.query.node];
    // Of a leaf's values, only those that have lapsed are kept aside.
    const rolls = this.query.reason === "lapsed" ? ["members", "leaves"] : ["members"];
    const sites = await Promise.all(rolls.map(async (roll) => JSON.parse(await call("GET", `v1/${roll}`))[roll]));
    return [...new Set(sites.flat().map((site) => site.name))];
  }

  /** Reads about as many more as one answer can hold. */
  async readMore() {
    this.#unread ??= (await this.#lists()).map((node) => ({ node, after: "" }));
    const enough = this.entries.length + LISTED;
    await sideBySide(this.#unread, async (place) => {
      if (this.entries.length >= enough) return;
      try {
        const page = await list("quarantine", { ...this.query, ...place, limit: LISTED });
        this.entries = this.entries.concat(page.entries);
        place.after = page.next;
      } catch (error) {
        if (!this.ofEachDepot) throw error;
        this.unreached.push(place.node);
        place.after = null;
      }
    });
    this.#unread = this.#unread.filter((place) => place.after !== null);
  }
}

/** Groups entries by key, each group with its latest first. A bulk retry leaves a document that another has brought back alone. */
export function latestFirstByKey(entries) {
  const groups = new Map();
  for (const entry of entries.toSorted((a, b) => Date.parse(b.time) - Date.parse(a.time))) {
    if (!groups.has(entry.key)) groups.set(entry.key, []);
    groups.get(entry.key).push(entry);
  }
  return [...groups.values()];
}
