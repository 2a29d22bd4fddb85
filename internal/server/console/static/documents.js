// The document browser: all documents, or only those with conflicts.

import { countEntries, getDoc, list, search } from "./api.js";
import { disputes, disputeView, resolve } from "./conflicts.js";
import { confirm, h, redraw } from "./dom.js";
import { confirmDelete, deleteDoc, Draft, parseObject } from "./editor.js";
import { brief, moment, plural } from "./format.js";
import { stringify } from "./json.js";
import { noteListed } from "./live.js";
import { Task } from "./task.js";
import { fieldsIn, PARTIAL } from "./totals.js";

const PAGE = 50;
const MAX_EMPTY_PAGES = 20; // a page that finds nothing has still cost the node some work

function standing({ key, final }) {
  if (!final) return "Not yet in a committed epoch.";
  return /^@home\/[^/]+\//.test(key) ? "Its home has granted it." : "A committed epoch holds all of it.";
}

export function documentsPage({ conflicts }) {
  const name = conflicts ? "conflicts" : "documents";
  const listing = new Task();
  const reading = new Task();
  let typed = ""; // the prefix, until it is submitted
  let selector = ""; // likewise
  let sortBy = "";
  let descending = false;
  let draft = null;
  let page = null; // {docs, next, query}
  let asked; // the latest query; answers to earlier ones are dropped
  let open = { key: null }; // doc is undefined until it is read, and null if absent

  function recount() {
    const whole = conflicts && page && !page.next && !page.query.after && !page.query.prefix;
    if (whole) noteListed("conflicts", page.docs.filter((each) => disputes(each).length > 0).length);
  }

  const typedQuery = () => ({ prefix: typed, selector: selector.trim(), sort: fieldsIn(sortBy), descending });
  const searches = ({ selector, sort = [] }) => Boolean(selector) || sort.length > 0;

  function readPage(query) {
    const { prefix, selector, sort, descending, after = "" } = query;
    if (searches(query)) {
      return search({ prefix, after, where: parseObject(selector || "{}", "The selector"), sort, descending: descending && sort.length > 0 }, PAGE);
    }
    return list(conflicts ? "conflicts" : "docs", { prefix, after, limit: PAGE });
  }

  const load = (query) => listing.run(async () => {
    asked = query;
    let found = await readPage(query);
    for (let i = 0; found.docs.length === 0 && found.next && i < MAX_EMPTY_PAGES && asked === query; i++) {
      found = await readPage({ ...query, after: found.next });
    }
    if (asked !== query) return;
    page = { docs: found.docs, next: found.next, index: found.index, partial: found.partial, query };
    recount();
  });

  function begin(next) {
    draft = next;
    redraw();
  }

  /** Puts another draft, or none, in the place of this one, unless the operator would rather keep that. */
  async function replaceDraft(next) {
    if (!draft?.typedIn || (await confirm("Drop what you have typed?", `Your changes to ${brief(draft.key, 60) || "a new document"} have not been saved.`, "Drop"))) begin(next);
  }

  addEventListener("beforeunload", (event) => draft?.typedIn && event.preventDefault());

  const save = () => reading.run(async () => {
    const saved = draft;
    await saved.save();
    open = { key: saved.key };
    draft = null;
    history.replaceState(null, "", `#${name}?${new URLSearchParams(open)}`);
    await Promise.all([read(open), !conflicts && load(page?.query ?? { prefix: typed })]);
    return "Saved.";
  });

  async function remove(doc) {
    if (!(await confirmDelete(doc))) return;
    reading.run(async () => {
      await deleteDoc(doc).finally(() => read(open));
      if (page) page.docs = page.docs.filter((each) => each.key !== doc.key);
      return "Deleted.";
    });
  }

  async function read(target) {
    const doc = await getDoc(target.key);
    const entries = doc ? doc.quarantined.length + Number(doc.more_quarantined?.digits ?? 0) : await countEntries(target.key);
    Object.assign(target, { doc, entries });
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
      load(typedQuery());
    };
    return h("section.card.list",
      h("form.heading", { onsubmit },
        h("input", { type: "search", placeholder: "Keys that start with…", "aria-label": "Key prefix", value: typed, oninput: (e) => (typed = e.target.value) }),
        h("button", { disabled: listing.busy }, listing.busy ? "Reading…" : "List"),
        !conflicts && [
          h("button", { type: "button", disabled: Boolean(draft) && reading.busy, onclick: () => replaceDraft(new Draft(null, typed)) }, "New"),
          h("input.selector", { type: "search", placeholder: 'That match, such as {"tons": {"$gt": 5}}', "aria-label": "Selector", value: selector, oninput: (e) => (selector = e.target.value) }),
          h("input.sort", { type: "search", placeholder: "Sorted by fields, with commas", "aria-label": "Sort by", value: sortBy, oninput: (e) => (sortBy = e.target.value) }),
          h("label.sort", h("input", { type: "checkbox", checked: descending, onchange: (e) => (descending = e.target.checked) }), " Descending"),
        ]),
      listing.notice(),
      page?.docs.length === 0 && h("p.empty", page.next ? "None so far. Press Next to look further." : conflicts ? "No conflicts." : "No documents."),
      h("ul", page?.docs.map(item)),
      page && searches(page.query) && h("p.foot", page.index ? `Found by the index ${page.index}.` : "Found by scanning, with no index.", page.partial && ` ${PARTIAL}`),
      page && (page.next || page.query.after) && h("div.actions",
        h("button", { disabled: !page.query.after, onclick: () => load({ ...page.query, after: "" }) }, "First"),
        h("button", { disabled: !page.next, onclick: () => load({ ...page.query, after: page.next }) }, "Next")),
    );
  }

  function detailCard() {
    const { key, doc, entries } = open;
    if (draft) {
      return h("section.card.detail",
        h("div.heading", h("h2", draft.shown ? h("code", draft.key) : "A new document")),
        reading.notice(),
        draft.view({ busy: reading.busy, run: (work) => reading.run(work), onSave: save, onCancel: () => begin(null) }));
    }
    if (key === null) {
      return h("section.card.detail", h("p.empty", conflicts
        ? "When depots write one field without seeing each other, the latest value shows and the others are kept. Pick a document to choose between them."
        : "Pick a document."));
    }
    return h("section.card.detail",
      h("div.heading", h("h2", h("code", key)),
        doc && [h("button", { onclick: () => begin(new Draft(doc)) }, "Edit"), h("button", { disabled: reading.busy, onclick: () => remove(doc) }, "Delete")],
        h("button", { disabled: reading.busy, onclick: () => reading.run(() => read(open)) }, "Read again")),
      reading.notice(),
      doc === null && h("p.empty", "No document has this key."),
      entries > 0 && h("p.notice.warn", h("a", { href: `#quarantine?${new URLSearchParams({ key, exact: true })}` },
        `This key has ${plural(entries, "entry", "entries")} in quarantine.`)),
      doc && [
        h("div", disputes(doc).map((dispute) => disputeView(dispute, choose(dispute), reading.busy))),
        doc.more_conflicts && h("p.foot", `${doc.more_conflicts.digits} earlier rival values are not shown.`),
        h("pre.document", stringify(doc.doc, "")),
        h("p.foot", "Version ", h("code", doc.version), `. ${standing(doc)}`,
          doc.expires && ` It expires at ${moment(doc.expires)}.`),
      ],
    );
  }

  return {
    enter(parameters, arriving) {
      if (parameters.has("prefix")) [typed, selector, sortBy] = [parameters.get("prefix"), "", ""];
      if (arriving) load(typedQuery());
      replaceDraft(null);
      open = { key: parameters.get("key") };
      reading.run(async () => {
        if (open.key !== null) await read(open);
      });
    },
    view: () => h("div.browser", listCard(), detailCard()),
  };
}
