// The last few minutes at this node, as far as this tab has seen them.

import { h } from "./dom.js";
import { bitRate, count, duration } from "./format.js";
import { figure, HISTORY_MS, live } from "./live.js";

const WIDTH = 300;
const HEIGHT = 60;
const GAP_MS = 15_000; // a longer wait between samples breaks the line

// A stale node that reports no lag has nobody to measure against.
const lag = (_, { figures }) => figure("tideline_lag_seconds", "", figures) || (figure("tideline_stale", "", figures) ? undefined : 0);
const rate = (name, labels) => (before, sample) =>
  (1000 * (figure(name, labels, sample.figures) - figure(name, labels, before.figures))) / (sample.at - before.at);

// least is the lowest that the top of the scale may be, so that noise looks small.
const plots = [
  {
    title: "Writes", format: (n) => `${count(n)}/s`, least: 10,
    lines: { swarm: rate("tideline_changes_applied_total"), here: rate("tideline_changes_written_total") },
  },
  { title: "Lag", format: duration, least: 1, lines: { "": lag } },
  {
    title: "Link", format: bitRate, least: 12_500,
    lines: { in: rate("tideline_link_bytes_total", 'direction="in"'), out: rate("tideline_link_bytes_total", 'direction="out"') },
  },
];

/** The least of 1, 2, 5, 10, 20 and so on, times the unit, that reaches n. */
function roundUp(n, unit) {
  const power = unit * 10 ** Math.floor(Math.log10(Math.max(n / unit, 1)));
  return power * [1, 2, 5, 10].find((step) => power * step >= n);
}

/** Parts the history into unbroken runs of [time, value]. */
function runsOf(measure) {
  const runs = [[]];
  live.history.slice(1).forEach((sample, i) => {
    const before = live.history[i];
    const value = measure(before, sample);
    if (value === undefined || sample.at - before.at > GAP_MS) runs.push([]);
    else runs.at(-1).push([sample.at, value]);
  });
  return runs.filter((run) => run.length > 0);
}

function plot({ title, format, least, lines }) {
  const series = Object.entries(lines).map(([name, measure]) => ({ name, runs: runsOf(measure) }));
  const top = roundUp(Math.max(0, ...series.flatMap((s) => s.runs.flat().map(([, value]) => value))), least);
  const end = live.answeredAt;
  const span = Math.max(end - live.history[1]?.at || 0, HISTORY_MS / 6);
  const x = (at) => (WIDTH * (1 - (end - at) / span)).toFixed(1);
  const y = (value) => (HEIGHT * (1 - value / top)).toFixed(1);
  const line = (run) => `M${run.map(([at, value]) => `${x(at)},${y(value)}`).join("L")}`;
  const area = (run) => `${line(run)}V${HEIGHT}H${x(run[0][0])}Z`;
  const latest = ([at, value]) => (at === end ? format(value) : "–");
  return h("figure.plot",
    h("figcaption", h("h3", title), series.map(({ name, runs }, i) =>
      h(`span.key.series${i}`, name, " ", h("b", latest(runs.at(-1)?.at(-1) ?? []))))),
    h("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, preserveAspectRatio: "none", "aria-hidden": "true" },
      h("path.area", { d: series[0].runs.map(area).join("") }),
      series.map(({ runs }, i) => h(`path.line.series${i}`, { d: runs.map(line).join("") }))),
    h("div.scale", h("span", `last ${duration(span / 1000)}`), h("span", `0 to ${format(top)}`)),
  );
}

export const plotsCard = () => h("section.card.plots", plots.map(plot));
