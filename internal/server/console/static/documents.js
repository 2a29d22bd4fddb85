// The document browser: all documents, or only those with conflicts.

import { getDoc, list } from "./api.js";
import { disputes, disputeView, resolve } from "./conflicts.js";
import { h } from "./dom.js";
import { brief, plural } from "./format.js";
import { stringify } from "./json.js";
import { noteListed } from "./live.js";
import { Task } from "./task.js";

const PAGE = 50;

export function documentsPage({ conflicts }) {
  const name = conflicts ? "conflicts" : "documents";
  const listing = new Task();
  const reading = new Task();
  let typed = ""; // the prefix, until it is submitted
  let page = null; // {docs, next, query}
  let asked; // the latest query; answers to earlier ones are dropped
  let open = { key: null }; // doc is undefined until it is read, and null if absent

  function recount() {
    const whole = conflicts && page && !page.next && !page.query.after && !page.query.prefix;
    if (whole) noteListed("conflicts", page.docs.filter((each) => disputes(each).length > 0).length);
  }

  const load = (query) => listing.run(async () => {
    asked = query;
    const { docs, next } = await list(conflicts ? "conflicts" : "docs", { ...query, limit: PAGE });
    if (asked !== query) return;
    page = { docs, next, query };
    recount();
  });

  async function read(target) {
    target.doc = await getDoc(target.key);
    // Listing again would cost the node a scan, so the list is corrected in place.
    if (page && target.doc) page.docs = page.docs.map((each) => (each.key === target.key ? target.doc : each));
  }

  const choose = (dispute) => (value) => reading.run(async () => {
    const target = open;
    await resolve(target.key, dispute, value).finally(() => read(target));
    recount();
    return `Resolved ${dispute.path.join(" › ")}.`;
  });

  function item(each) {
    const disputed = disputes(each).length;
    return h("li", h("a", { href: `#${name}?${new URLSearchParams({ key: each.key })}`, "aria-current": each.key === open.key && "true" },
      h("span.title", h("code", each.key),
        disputed > 0 ? h("span.tag.warn", plural(disputed, "conflict")) : conflicts && h("span.tag.good", "resolved"),
        each.quarantined.length > 0 && h("span.tag.warn", "quarantine")),
      h("span.preview", brief(stringify(each.doc), 120)),
    ));
  }

  function listCard() {
    const onsubmit = (event) => {
      event.preventDefault();
      load({ prefix: typed });
    };
    return h("section.card.list",
      h("form.heading", { onsubmit },
        h("input", { type: "search", placeholder: "Keys that start with…", "aria-label": "Key prefix", value: typed, oninput: (e) => (typed = e.target.value) }),
        h("button", { disabled: listing.busy }, listing.busy ? "Reading…" : "List")),
      listing.notice(),
      page?.docs.length === 0 && h("p.empty", conflicts ? "No conflicts." : "No documents."),
      h("ul", page?.docs.map(item)),
      page && (page.next || page.query.after) && h("div.actions",
        h("button", { disabled: !page.query.after, onclick: () => load({ prefix: page.query.prefix }) }, "First"),
        h("button", { disabled: !page.next, onclick: () => load({ prefix: page.query.prefix, after: page.next }) }, "Next")),
    );
  }

  function detailCard() {
    const { key, doc } = open;
    if (key === null) {
      return h("section.card.detail", h("p.empty", conflicts
        ? "When depots write one field without seeing each other, the latest value shows and the others are kept. Pick a document to choose between them."
        : "Pick a document."));
    }
    return h("section.card.detail",
      h("div.heading", h("h2", h("code", key)), h("button", { disabled: reading.busy, onclick: () => reading.run(() => read(open)) }, "Read again")),
      reading.notice(),
      doc === null && h("p.empty", "No document has this key."),
      doc && [
        doc.quarantined.length > 0 && h("p.notice.warn", h("a", { href: `#quarantine?${new URLSearchParams({ key })}` },
          `This key has ${plural(doc.quarantined.length, "entry", "entries")} in quarantine.`)),
        h("div", disputes(doc).map((dispute) => disputeView(dispute, choose(dispute), reading.busy))),
        h("pre.document", stringify(doc.doc, "")),
        h("p.foot", "Version ", h("code", doc.version), doc.final ? ". A committed epoch holds all of it." : ". Not yet in a committed epoch."),
      ],
    );
  }

  return {
    enter(parameters, arriving) {
      if (arriving) load({ prefix: typed });
      open = { key: parameters.get("key") };
      reading.run(async () => {
        if (open.key !== null) await read(open);
      });
    },
    view: () => h("div.browser", listCard(), detailCard()),
  };
}
