// What an operator can do to one depot.

import { call } from "./api.js";
import { confirm, h, redraw } from "./dom.js";
import { live, roster } from "./live.js";
import { Task } from "./task.js";

let shown; // the name of the depot whose panel is open
const task = new Task(() => shown);
let cutOff = null; // the depots whose links are cut; null unless this swarm is run by `tideline dev`
let asked = false;

async function changeLinks(method, path = "") {
  cutOff = JSON.parse(await call(method, `dev/links${path}`)).cut;
  redraw();
}

/** Asks first, and then sends a request about a member. */
const action = (name, { question, effect, verb, method, path = "", done }) => async () => {
  if (!(await confirm(question, effect, verb))) return;
  task.run(async () => {
    const answer = await call(method, `v1/members/${encodeURIComponent(name)}${path}`);
    roster.hurry();
    if (answer && JSON.parse(answer).only_here) throw new Error("Only this depot has that so far, and the others still admit it. Do it again at a depot that is in touch with them.");
    return done;
  });
};

const vouch = (name) => action(name, {
  question: `Vouch for ${name}?`, verb: "Vouch", method: "POST", path: "/vouch", done: `Vouched for ${name}.`,
  effect: "Its vote then counts in full, although it has restarted. Never vouch for a disk that was restored, cloned or rolled back: two epochs could then follow one.",
});

const remove = (name) => action(name, {
  question: `Remove ${name} for good?`, verb: "Remove", method: "DELETE", done: `Removed ${name}.`,
  effect: "It is shut out of the swarm, and its name cannot be used again. The writes already received from it stay. Those that only it holds will never arrive.",
});

function linkButton(name) {
  const verb = cutOff.includes(name) ? "heal" : "cut";
  const onclick = () => task.run(() => changeLinks("POST", `/${encodeURIComponent(name)}/${verb}`));
  return h("button", { disabled: task.busy, onclick }, verb === "cut" ? "Cut its link" : "Heal its link");
}

/** The actions on a depot, shown once the operator has narrowed the table to it. */
export function memberPanel(depot) {
  if (!asked) {
    asked = true;
    changeLinks("GET").catch(() => {}); // any other swarm has no such path
  }
  const { name } = depot;
  shown = name;
  return h("div.member",
    task.notice(),
    !depot.removed && h("div.actions",
      h("a", { href: `#outcome?${new URLSearchParams({ node: name })}` }, "What became of its writes"),
      cutOff && linkButton(name),
      depot.voter && live.status.compaction.unsure > 0 && h("button", { disabled: task.busy, onclick: vouch(name) }, "Vouch for its disk"),
      h("button", { disabled: task.busy, onclick: remove(name) }, "Remove from the swarm"),
    ),
  );
}
