// Creating, editing and deleting one document by hand.

import { editDoc, nodeTime } from "./api.js";
import { confirm, h, redraw } from "./dom.js";
import { brief } from "./format.js";
import { isObject, parse, patchBetween, stringify } from "./json.js";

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
    if (error.code !== "precondition_failed") throw error;
    throw new Error(shown ? "The document has changed since it was shown, so nothing was written." : "A document has that key already, so nothing was written.");
  }
}

/** A document that is being typed. shown is the one that it will replace, or null. */
export class Draft {
  constructor(shown, key = "") {
    this.shown = shown;
    this.key = shown?.key ?? key;
    this.text = shown ? stringify(shown.doc, "") : "{}";
  }

  async save() {
    const doc = parseObject(this.text, "The document");
    const patch = this.shown && patchBetween(this.shown.doc, doc);
    const edit = patch ? { op: "patch", doc: patch } : { op: "put", doc, ...(await this.#keptDeadline()) };
    await writeIfUnchanged(this.shown, { key: this.key, ...edit });
  }

  /** A put would take the document's deadline away, so it is given again. */
  async #keptDeadline() {
    if (!this.shown?.expires) return {};
    const left = Date.parse(this.shown.expires) - (await nodeTime());
    if (Number.isNaN(left)) throw new Error("This node does not know the time, and could not keep the document's deadline, so nothing was written.");
    if (left <= 0) throw new Error("The document has expired, so nothing was written.");
    return { ttl: `${left}ms` };
  }

  view({ busy, onSave, onCancel }) {
    const onsubmit = (event) => {
      event.preventDefault();
      onSave();
    };
    const typing = (field) => (event) => {
      this[field] = event.target.value;
      this.typedIn = true;
      redraw();
    };
    return h("form.editor", { onsubmit },
      !this.shown && h("input", { "aria-label": "New key", placeholder: "Its key, such as crane/7", required: true, value: this.key, oninput: typing("key") }),
      h("textarea", { "aria-label": "Document", rows: 16, spellcheck: "false", value: this.text, oninput: typing("text") }),
      h("div.actions", h("button", { type: "button", disabled: busy, onclick: onCancel }, "Cancel"), h("button.primary", { disabled: busy }, "Save")),
    );
  }
}

export const confirmDelete = (shown) =>
  confirm(`Delete ${brief(shown.key, 60)}?`, "It is deleted on every depot. What other depots write to it before they hear of this goes to the quarantine.", "Delete");

export const deleteDoc = (shown) => writeIfUnchanged(shown, { op: "delete", key: shown.key });
