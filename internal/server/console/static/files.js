// The files' descriptions, and what this node holds of their bytes.

import { call } from "./api.js";
import { confirm, h } from "./dom.js";
import { brief, bytes, count, moment, plural } from "./format.js";
import { live } from "./live.js";
import { Task } from "./task.js";

const PAGE = 100;

const task = new Task();
let prefix = "";
let listing = null; // {files, next}

async function readMore(into) {
  const page = JSON.parse(await call("GET", `v1/files?${new URLSearchParams({ prefix, after: into.next, limit: PAGE })}`));
  into.files.push(...page.files);
  into.next = page.next;
}

const readAfresh = () => readMore((listing = { files: [], next: "" }));

/** A browser would take the key ".." for a folder, and so name another path. */
function urlOf(key, upload) {
  if (key === "." || key === "..") throw new Error("a browser cannot name this key; use `tideline file`");
  return `v1/files/${encodeURIComponent(key)}${upload ? `?upload=${upload}` : ""}`;
}

const download = (file) => task.run(async () => {
  const { status, content } = await call("GET", urlOf(file.key, file.upload), { read: async (response) => ({ status: response.status, content: await response.blob() }) });
  if (status === 202) return `This node is fetching it, and has ${bytes(JSON.parse(await content.text()).fetched)} of ${bytes(file.size)}. Try again in a while.`;
  const link = Object.assign(document.createElement("a"), { href: URL.createObjectURL(content), download: file.key.split("/").at(-1) });
  link.click();
  URL.revokeObjectURL(link.href);
});

async function erase(file) {
  if (!(await confirm(`Erase this upload of ${brief(file.key, 60)}?`, "Its bytes leave every keeper and cache. Only an earlier backup can bring them back.", "Erase"))) return;
  task.run(async () => {
    await call("DELETE", urlOf(file.key, file.upload));
    await readAfresh();
    return "Erased.";
  });
}

const row = (file, hasLost) => h("tr",
  h("td", h("code", file.key), hasLost && h("span.muted", " lost a race")),
  h("td.number", bytes(file.size)),
  h("td", file.node),
  h("td", moment(file.time)),
  h("td.number",
    h("button", { disabled: task.busy, onclick: () => download(file) }, "Download"), " ",
    h("button", { disabled: task.busy, onclick: () => erase(file) }, "Erase")));

function summary() {
  const files = live.status?.files;
  return files && h("p.foot", `The keepers are ${files.keepers.join(", ")}. This node holds ${plural(files.held, "file")}, of which ${count(live.status.unshared.files ?? 0)} unshared. `,
    `It awaits ${count(files.awaited)}, and has ${bytes(files.cached_bytes)} in its cache.`);
}

function onsubmit(event) {
  event.preventDefault();
  prefix = event.target.elements.prefix.value;
  task.run(readAfresh);
}

export const filesPage = {
  enter: () => task.run(readAfresh),
  view: () => h("section.card.files",
    h("form.heading", { onsubmit },
      h("input", { type: "search", name: "prefix", "aria-label": "Key prefix", placeholder: "Keys that start with…" }),
      h("button", { disabled: task.busy }, "List")),
    task.notice(),
    listing?.files.length > 0 && h("table",
      h("thead", h("tr", h("th", "Key"), h("th.number", "Size"), h("th", "From"), h("th", "Uploaded"), h("th"))),
      h("tbody", listing.files.flatMap((file) => [row(file, false), ...(file.conflicts ?? []).map((lost) => row(lost, true))]))),
    listing?.next === null && listing.files.length === 0 && h("p.foot", "There are no files here."),
    listing?.next && h("p.foot", h("button", { disabled: task.busy, onclick: () => task.run(() => readMore(listing)) }, "More")),
    summary()),
};
