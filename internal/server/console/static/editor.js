// Creating, editing and deleting one document by hand.

import { editDoc, getDoc, nodeTime, Problem } from "./api.js";
import { confirm, h, redraw } from "./dom.js";
import { brief } from "./format.js";
import { isObject, leaves, parse, patchBetween, patched, stringify } from "./json.js";

/** Parses what an operator typed, keeping the digits of its numbers. */
export function parseObject(text, what) {
  try {
    JSON.parse(text); // our own parser takes only valid JSON
  } catch (error) {
    throw new Error(`${what} is not JSON: ${error.message}`);
  }
  const value = parse(text);
  if (!isObject(value)) throw new Error(`${what} must be an object, in braces.`);
  return value;
}

// The condition must make no claim, which would be a rival of the applications' own.
async function writeIfUnchanged(shown, edit) {
  try {
    await editDoc({ ...edit, check_only: true, ...(shown ? { if_match: shown.version } : { if_absent: true }) });
  } catch (error) {
    const detail = {
      precondition_failed: shown ? "The document has changed since it was shown, so nothing was written." : "A document has that key already, so nothing was written.",
      unanswered: `It may or may not have been written: ${error.message}. It is safe to try again.`,
    }[error.code];
    throw detail ? new Problem({ code: error.code, detail }) : error;
  }
}

/** A document that is being typed. shown is the one that it will replace, or null. */
export class Draft {
  #rival; // after a refusal, the document that has the key, or null if none has

  constructor(shown, key = "") {
    this.shown = shown;
    this.key = shown?.key ?? key;
    this.text = shown ? stringify(shown.doc, "") : "{}";
  }

  async save() {
    const doc = parseObject(this.text, "The document");
    const patch = this.shown && patchBetween(this.shown.doc, doc);
    this.#rival = undefined;
    try {
      const edit = patch ? { op: "patch", doc: patch } : { op: "put", doc, ...(await this.#keptDeadline()) };
      await writeIfUnchanged(this.shown, { key: this.key, ...edit });
    } catch (error) {
      if (error.code === "precondition_failed") this.#rival = await getDoc(this.key).catch(() => undefined);
      throw error;
    }
  }

  /** Carries what has been typed over to the rival, for the operator to look at and save. */
  #rebase() {
    const rival = this.#rival;
    const patch = this.shown && rival && patchBetween(this.shown.doc, parseObject(this.text, "The document"));
    if (patch) this.text = stringify(patched(rival.doc, patch), "");
    [this.shown, this.#rival] = [rival, undefined];
  }

  /** The way on from a refusal. */
  #rivalView(run) {
    const [rival, { shown }] = [this.#rival, this];
    if (rival === undefined) return null;
    const way = (story, verb) => h("div.rival", h("p", story), rival && h("pre.document", stringify(rival.doc, "")),
      verb && h("div.actions", h("button", { type: "button", onclick: () => run(async () => this.#rebase()) }, verb)));
    if (rival?.version === shown?.version) return way("The newer version has yet to reach this node. Save again in a moment to see it.");
    if (!rival) return way("It has been deleted, or has expired.", "Make mine a new document");
    if (!shown) return way("This is what has the key now. Choose another, or replace it.", "Edit it, with my text");
    const fields = leaves(patchBetween(shown.doc, rival.doc) ?? {}).map(([path]) => path.join(" › "));
    return way(`This is how it is now.${fields.length > 0 ? ` Changed: ${brief(fields.join(", "), 200)}.` : ""}`, "Put my changes on this version");
  }

  /** A put would take the document's deadline away, so it is given again. */
  async #keptDeadline() {
    if (!this.shown?.expires) return {};
    const left = Date.parse(this.shown.expires) - (await nodeTime());
    if (Number.isNaN(left)) throw new Error("This node does not know the time, and could not keep the document's deadline, so nothing was written.");
    if (left <= 0) throw new Problem({ code: "precondition_failed", detail: "The document has expired, so nothing was written." });
    return { ttl: `${left}ms` };
  }

  view({ busy, run, onSave, onCancel }) {
    const onsubmit = (event) => {
      event.preventDefault();
      onSave();
    };
    const typing = (field) => (event) => {
      this[field] = event.target.value;
      this.typedIn = true;
      if (field === "key") this.#rival = undefined;
      redraw();
    };
    return h("form.editor", { onsubmit },
      this.#rivalView(run),
      !this.shown && h("input", { "aria-label": "New key", placeholder: "Its key, such as crane/7", required: true, readonly: busy, value: this.key, oninput: typing("key") }),
      h("textarea", { "aria-label": "Document", rows: 16, spellcheck: "false", readonly: busy, value: this.text, oninput: typing("text") }),
      h("div.actions", h("button", { type: "button", disabled: busy, onclick: onCancel }, "Cancel"), h("button.primary", { disabled: busy }, "Save")),
    );
  }
}

export const confirmDelete = (shown) =>
  confirm(`Delete ${brief(shown.key, 60)}?`, "It is deleted on every depot. What other depots write to it before they hear of this goes to the quarantine.", "Delete");

export const deleteDoc = (shown) => writeIfUnchanged(shown, { op: "delete", key: shown.key });
