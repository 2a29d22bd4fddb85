// A document's conflicts as choices, and the write that makes one.

import { editDoc, getDoc } from "./api.js";
import { h } from "./dom.js";
import { brief, moment } from "./format.js";
import { at, bare, isObject, pathOf, put, stringify } from "./json.js";

const MAX_VALUE_LENGTH = 2000;

/**
 * Lists the disputed fields, each as {path, shown, rivals}. The API lists an
 * object that lost to a plain value leaf by leaf. Here it is put together again,
 * because writing one of its leaves would drop the others.
 */
export function disputes({ doc, conflicts }) {
  const fields = new Map();
  for (const [pointer, beaten] of Object.entries(conflicts)) {
    const full = pathOf(pointer);
    let depth = 1;
    while (depth < full.length && isObject(at(doc, full.slice(0, depth)))) depth++;
    const [path, within] = [full.slice(0, depth), full.slice(depth)];
    if (!fields.has(stringify(path))) fields.set(stringify(path), { path, shown: at(doc, path) ?? null, rivals: [] });
    const { rivals } = fields.get(stringify(path));
    for (const { value, node, time } of beaten) {
      const whole = within.length > 0 && rivals.find((rival) => rival.node === node && isObject(rival.value));
      if (whole) put(whole.value, within, value);
      else rivals.push({ value: put(undefined, within, value), node, time });
    }
  }
  return [...fields.values()];
}

/**
 * Writes the chosen value, unless the field has changed since it was shown. In a document whose
 * other fields change within every round trip no version can hold, so the last try only looks first.
 */
export async function resolve(key, dispute, value, checkedTries = 2) {
  const now = await getDoc(key);
  if (!now || !disputes(now).some((each) => stringify(each) === stringify(dispute))) {
    throw new Error("That field changed while you were looking, so nothing was written.");
  }
  // An object that shows needs only naming, which leaves its members as they are.
  const doc = put(undefined, dispute.path, value === dispute.shown && isObject(value) ? bare() : value);
  try {
    await editDoc({ op: "patch", key, doc, check_only: true, if_match: checkedTries > 0 ? now.version : "*" });
  } catch (error) {
    if (error.code !== "precondition_failed" || checkedTries === 0) throw error;
    await resolve(key, dispute, value, checkedTries - 1);
  }
}

export function disputeView(dispute, choose, disabled) {
  const choice = (value, source, verb) => h("div.choice",
    h("pre", brief(stringify(value, ""), MAX_VALUE_LENGTH)),
    h("span.muted", source),
    // A double click's second half would land on the next conflict. In a patch, null means removal.
    h("button", { onclick: (event) => event.detail < 2 && choose(value), disabled }, value === null ? "Remove the field" : verb),
  );
  return h("div.dispute",
    h("h3", "Conflict on ", h("code", dispute.path.join(" › "))),
    choice(dispute.shown, "Shown now: the latest", "Keep this"),
    dispute.rivals.map(({ value, node, time }) => choice(value, `${node || "Several depots"}, ${moment(time)}`, "Use this")),
  );
}
