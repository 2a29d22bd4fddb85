// The frame around every page: who this node is, whether to trust what it
// shows, and the way to the other pages.

import { session } from "./api.js";
import { documentsPage } from "./documents.js";
import { h, mount, redraw } from "./dom.js";
import { filesPage } from "./files.js";
import { historyPage } from "./history.js";
import { fleetPage } from "./fleet.js";
import { ago, count, duration } from "./format.js";
import { isOverdue } from "./leaves.js";
import { figure, live, poll, silence, waiting } from "./live.js";
import { outcomePage } from "./outcome.js";
import { quarantinePage } from "./quarantine.js";
import { swarmPage } from "./swarm.js";
import { totalsPage } from "./totals.js";

// A page has a title and a view, and may have something to fetch as it is entered, or to stop as it is left.
const pages = new Map([
  ["swarm", { title: "Swarm", ...swarmPage }],
  ["fleet", { title: "Fleet", ...fleetPage }],
  ["documents", { title: "Documents", ...documentsPage({ conflicts: false }) }],
  ["totals", { title: "Totals", ...totalsPage }],
  ["files", { title: "Files", ...filesPage }],
  ["history", { title: "History", ...historyPage }],
  ["conflicts", { title: "Conflicts", ...documentsPage({ conflicts: true }) }],
  ["quarantine", { title: "Quarantine", ...quarantinePage }],
  ["outcome", { title: "Outcome", ...outcomePage }],
]);

let page;

/** Follows an address such as #documents?key=crane/7. */
function navigate() {
  const [name, query] = location.hash.slice(1).split(/\?(.*)/);
  const before = page;
  page = pages.get(name) ?? pages.get("swarm");
  before?.leave?.();
  page.enter?.(new URLSearchParams(query), page !== before);
  redraw();
}

function header() {
  const { status, failure } = live;
  const doubt = failure ? "offline" : silence() ? "no answer" : status && isOverdue(status) && "overdue";
  return h("header", h("div.bar",
    h("a.brand", { href: "#swarm" }, h("img", { src: "icon.svg", alt: "" }), "Tideline"),
    h("nav", !session.locked && Array.from(pages, ([name, each]) => {
      const n = waiting(name)?.n;
      return h("a", { href: `#${name}`, "aria-current": each === page && "page" }, each.title, n > 0 && h("span.badge", count(n)));
    })),
    status && h("div.self", h("strong", status.node), h(`span.state.${failure ? "bad" : doubt ? "warn" : status.state}`, doubt || status.state)),
    session.token && !session.locked && h("button.quiet", { onclick: () => signIn("") }, "Sign out"),
  ));
}

function warning() {
  const { status, failure } = live;
  const banner = (tone, headline, detail) => h(`p.banner.${tone}`, { role: "alert" }, h("strong", headline), " ", detail);
  if (live.forbidden) return banner("warn", "This token is limited to some prefixes.", "The console shows the whole swarm, so sign out, and use one that is not.");
  if (failure) {
    const shown = status ? ` What you see is from ${ago((Date.now() - live.answeredAt) / 1000)}.` : "";
    return banner("bad", "This node is not answering:", `${failure}.${shown} Any other depot serves this console too.`);
  }
  if (silence()) return banner("warn", "This node is slow to answer.", `What you see is from ${ago(silence())}.`);
  if (status && isOverdue(status)) {
    return banner("warn", "This leaf's next update is overdue.", `Its view is ${duration(status.leaf.age_seconds)} old, so its link may be slow or down. It still takes writes.`);
  }
  if (!status?.stale) return null;
  if (figure("tideline_disk_failed")) return banner("bad", "This node is stale: it cannot write to its disk.", "It refuses writes, and takes in no changes from other depots.");
  switch (status.state) {
    case "joining":
      return banner("info", "This node is joining.", "Its disk is empty, and it serves no documents until it has caught up.");
    case "paced":
      return banner("info", "This leaf is waiting for its next update.", "Its own writes leave at once. Other depots may have changed what you see here.");
    case "offline":
      return banner("warn", `This node is stale: it ${status.leaf ? "has no upstream that is current" : "is cut off from a majority"}.`,
        `It still takes writes and answers from epoch ${status.epoch.number}. Other depots may be fine, and may have changed what you see here.`);
    default:
      return banner("warn", "This node is stale: it is catching up.",
        `It still takes writes and answers from epoch ${status.epoch.number}. What you see here may be out of date.`);
  }
}

/** Starts afresh, so that nothing read with one token is shown under another. */
function signIn(token) {
  session.token = token;
  location.reload();
}

function tokenForm() {
  const onsubmit = (event) => {
    event.preventDefault();
    signIn(event.target.token.value.trim());
  };
  return h("form.card.signin", { onsubmit },
    h("h2", "This node needs a token"),
    h("p.muted", "A read token shows everything. Changing documents and quarantine entries takes write, and compacting or acting on a depot takes admin."),
    session.token && h("p.notice.bad", { role: "alert" }, "The node does not know that token."),
    h("input", { type: "password", name: "token", "aria-label": "Token", required: true, pattern: "[ -~]+", autofocus: true }),
    h("button.primary", "Sign in"),
  );
}

function view() {
  document.title = live.status ? `${live.status.node}${live.status.stale ? " (stale)" : ""} · Tideline` : "Tideline";
  if (session.locked) return [header(), h("main", tokenForm())];
  return [header(), h("main",
    warning(),
    h("div", live.status?.alarms.map((alarm, i) => h("p.banner.bad", { role: "alert" }, h("strong", "Alarm:"), " ", alarm, " ", h("code", live.status.alarm_codes[i])))),
    page.view(),
  )];
}

addEventListener("hashchange", navigate);
navigate();
mount(document.getElementById("app"), view);
poll();
