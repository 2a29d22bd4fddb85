// The first page. It answers "who is behind, and did we lose anything?"

import { call } from "./api.js";
import { depots, depotsCard } from "./depots.js";
import { confirm, h } from "./dom.js";
import { ago, bitRate, bytes, count, duration, plural } from "./format.js";
import { isOverdue, leavesCard, ownLeafCard } from "./leaves.js";
import { figure, live, roster, waiting } from "./live.js";
import { plotsCard } from "./plots.js";
import { Task } from "./task.js";
import { trafficCard } from "./traffic.js";
import { rulesCard } from "./rules.js";
import { zonesCard } from "./zones.js";

const OLD_COUNT_SECONDS = 30; // a count older than this says so

export function verdict(tag, attributes, label, tone, value, detail) {
  return h(`${tag}.card.verdict.${tone}`, attributes, h("h3", label), h("div.figure", value), h("p.muted", detail));
}

function depotsVerdict(all) {
  const members = all.filter((d) => !d.removed);
  const behind = members.filter((d) => d.condition !== "current");
  const detail = behind.length > 2 ? `${count(behind.length)} are behind or offline` : behind.map((d) => `${d.name} is ${d.condition}`).join(", ");
  return verdict("div", {}, "Depots current", behind.length > 0 ? "warn" : members.length > 0 ? "good" : "muted",
    [count(members.length - behind.length), h("small", ` of ${count(members.length)}`)],
    members.length === 0 ? "The roster has yet to arrive" : detail || "Nobody is behind");
}

function ageVerdict(leaf) {
  const state = isOverdue(live.status) ? "overdue" : live.status.state;
  const detail = { current: "It is current", paced: "It keeps to its pace", overdue: "Its next update is overdue", offline: "It has no upstream that is current" }[state];
  return verdict("div", {}, "Age of this view", ["current", "paced"].includes(state) ? "good" : "warn",
    leaf.as_of ? duration(leaf.age_seconds) : "–", detail ?? "It is catching up");
}

function unsharedVerdict() {
  const unshared = figure("tideline_changes_unsent");
  const say = (tone, detail) => verdict("div", {}, "Writes held only here", tone, count(unshared), detail);
  if (!live.status.stale || live.status.state === "paced") return say("good", unshared > 0 ? "Safe on this disk, and on their way" : "None waits to be sent");
  // The count starts again with the node, so it is no reassurance after a restart.
  return unshared > 0 ? say("warn", "Safe on this disk, and sent once it is back") : say("muted", "None waits to be sent");
}

function censusVerdict(page, label, none, some) {
  const { n, at } = waiting(page) ?? {};
  if (n === undefined) return verdict("a", { href: `#${page}` }, label, "muted", "–", "Not counted yet");
  const age = (Date.now() - at) / 1000;
  return verdict("a", { href: `#${page}` }, label, n > 0 ? "warn" : "good", count(n),
    [n > 0 ? some : none, age > OLD_COUNT_SECONDS && `, as of ${ago(age)}`]);
}

const phases = {
  searching: "Looking for peers that hold it",
  preparing: "Finding what is on this disk already",
  fetching: "Fetching what differs",
  finishing: "Making the snapshot durable",
  waiting: "Waiting to try again after a failure here",
  swapping: "Swapping to it",
  "catching up": "Trading the latest changes with neighbours",
};

function rejoinCard(rejoin) {
  const { number } = rejoin.target;
  const title = number === 0 ? "Looking for the swarm" : number === live.status.epoch.number ? "Catching up" : `On the way to epoch ${number}`;
  const hasRanges = rejoin.ranges_total > 0; // a leaf's update has none
  const fact = (name, value) => h("div", h("dt", name), h("dd", value));
  return h("section.card.rejoin",
    h("div.heading", h("h2", title), h("span.muted", phases[rejoin.phase] ?? rejoin.phase)),
    (hasRanges || rejoin.bytes > 0) && [
      hasRanges && h("progress", { max: rejoin.ranges_total, value: rejoin.ranges_done }),
      h("dl",
        hasRanges && fact("Key ranges", `${count(rejoin.ranges_done)} of ${count(rejoin.ranges_total)}`),
        fact("Fetched", bytes(rejoin.bytes)),
        fact("Rate", bitRate(rejoin.bytes_per_second)),
        fact("Time left", rejoin.seconds_left > 0 ? `about ${duration(Math.max(rejoin.seconds_left, 1))}` : "–"),
      ),
    ],
  );
}

// Each stage is timed from the first that followed the outage.
function returnCard({ stage, last_return: reached = [] }) {
  const stages = reached.filter((s) => s.stage !== "offline");
  if (stages.length < 2) return null;
  const began = stages[0].seconds_ago;
  return h("section.card.stages",
    h("div.heading", h("h2", "Last return"), h("span.muted", `Began ${ago(began)}. Now: ${stage}`)),
    h("dl", stages.map((s) => h("div", h("dt", s.stage), h("dd", `+${(began - s.seconds_ago).toFixed(1)} s`)))),
  );
}

let committed = 0; // the last epoch that this page asked for, which the status may not have yet
const compaction = new Task(() => Math.max(committed, live.status.epoch.number));

async function compact() {
  if (!(await confirm("Compact now?", "Every connected depot builds the next epoch, while writes go on. Depots that are away will fetch it when they return.", "Compact"))) return;
  compaction.run(async () => {
    committed = JSON.parse(await call("POST", "v1/epochs")).epoch.number;
    return `Epoch ${committed} is committed.`;
  });
}

function epochsCard(all) {
  const { epoch, voters, compaction: vote } = live.status;
  const holders = new Map();
  for (const d of all) if (!d.removed && d.epoch > 0) holders.set(d.epoch, (holders.get(d.epoch) ?? 0) + 1);
  // Others may be on epochs that this node has not reached, or no longer remembers.
  const hashes = new Map(live.epochs.map((e) => [e.number, e.hash]));
  const numbers = [...new Set([...hashes.keys(), ...holders.keys()])].sort((a, b) => b - a);
  return h("section.card.epochs",
    h("div.heading", h("h2", "Epochs"), !live.status.leaf && h("button", { onclick: compact, disabled: compaction.busy }, compaction.busy ? "Compacting…" : "Compact now")),
    compaction.notice(),
    h("ol.chain", { tabindex: 0 }, numbers.map((number) => h(number === epoch.number ? "li.here" : "li",
      h("strong", number),
      hashes.has(number) ? h("code", { title: hashes.get(number) }, hashes.get(number).slice(0, 10)) : h("span.muted", number > epoch.number ? "not here yet" : "hash forgotten"),
      holders.has(number) && h("span.holders", plural(holders.get(number), "depot")),
    ))),
    h("p.foot", plural(voters.length, "voter"), ". ",
      vote.promised > 0 && `Next epoch: ${vote.promised} promised and ${vote.accepted} accepted, of ${vote.needed} needed. `,
      vote.unsure > 0 && `${vote.unsure} restarted, which raises the quorum until vouched for.`),
  );
}

export const swarmPage = {
  view() {
    if (!live.status) return null;
    const all = depots();
    const { leaf, rejoin } = live.status;
    return h("div.swarm",
      roster.overdue > 0 && !live.failure && h("p.notice.warn", `The lists of depots, leaves and rules are from ${ago(roster.overdue)}.`),
      h("div.verdicts",
        leaf ? ageVerdict(leaf) : depotsVerdict(all),
        unsharedVerdict(),
        censusVerdict("quarantine", "In quarantine", "No write is held back", "Kept until you retry or discard"),
        censusVerdict("conflicts", "Documents in conflict", "No field is disputed", "Every rival value is kept"),
      ),
      h("div.column", rejoin && rejoinCard(rejoin), leaf ? ownLeafCard(leaf) : [depotsCard(all), live.leaves.length > 0 && leavesCard()], live.zones.length > 0 && zonesCard(), live.rules.length > 0 && rulesCard()),
      h("div.column", plotsCard(), epochsCard(all), returnCard(live.status), trafficCard()),
    );
  },
};
